# snapshot-1: below the snapshot, a pending entry and damage look the same

- IDs: snapshot-1
- Status: open, absent records are judged at the snapshot and present ones at the watermark
- Test: IdleShardTest.confirmsNoDeleteThatWasUndoneBelowTheSnapshot, IdleShardTest.confirmsACorruptRecordWithoutAPosition (both expected to fail)

Found by a model-run review during the fix of recorded-3, and shown only in unit tests. A copy equals the snapshot, and
its stored watermark is below it.

- It lacks a delete and an insert of the same content. If it applies the delete and stops for `gap_timeout` before its
  watermark moves, the record is `MISSING` until it resumes.
- A corrupt or extra record is `UNKNOWN`, unless its position rules out an entry between the watermark and the snapshot.

**Cause.** No source agent knows whether the shard has entries between the watermark and the snapshot, as in K50.

**Fix.** None. Judging every key at the watermark is record-4, and judging every key at the snapshot is recorded-3. A
fix needs the position of the shard's last write before the snapshot, which the connector does not read.

**Cost.** None.
