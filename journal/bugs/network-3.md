# network-3: a record that comes and goes within one round stays LAGGING

- IDs: network-3
- Status: open, fixed except in a shared table (`cut-loses-removal-shared`)
- Test: UnclaimedCopyTest.confirmsTheLossOfACorrectRecordThatCameAndWentWithinARound
- Failing cases: `cut-loses-removal-shared`

Found by a model-run test of 73584b5f. A copy without a watermark lost a new row during a failover.

**Cause.** A round saw only the net change.

**Fix.** The index keeps the removed version, and the snapshot reports it before the removal. If it is the latest
version, the source agent marks the key as held and lost.

**Cost.** One more override per such record, and one new trait. A shared table that is cut off from every source agent
shows an unplaced key to no shard, so its loss is only `record_overdue`.
