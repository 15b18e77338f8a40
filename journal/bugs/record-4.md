# record-4: loss in an idle PostgreSQL shard is never MISSING

- IDs: record-4
- Status: fixed
- Test: IdleShardTest.confirmsALostRecord

Found by a model-run test of 73584b5f. The status stayed `history_unavailable` until the next write.

**Cause.** The stored watermark of an idle shard never reaches the source agent's snapshot, so every differing key was
undecidable.

**Fix.** A copy that was verified at the snapshot is judged there, until its watermark moves. Since
recorded-3, that covers only some corrupt and extra records: see [snapshot-1](snapshot-1.md).

**Cost.** None.
