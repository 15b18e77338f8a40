# engines-12: a pending delete is verified if its partition is not shown the row

- IDs: engines-12
- Status: open, fixed except in the first round after the delete
- Test: SharedCopyVerdictTest.verifiesNoPendingDeleteInOtherPartition
- Failing cases: none

Found by a model-run test of a table that several Kafka partitions feed. The shard was `CAUGHT_UP` while the table served the row.

**Cause.** The deleting shard is shown no record. Deletes were listed only through the watermark, which the verified position may exceed.

**Fix.** Deletes are also listed above the watermark, and a round verifies only up to the first unapplied one. A delete between that listing and the round is still verified once. `explain` says `LAGGING` for the first such delete, and `UNKNOWN` for later ones.

**Cost.** One more call per read of a shared copy of a Kafka source, and one optional protocol field.
