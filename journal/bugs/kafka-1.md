# kafka-1: a record that no shard knows was judged by the lowest shard

- IDs: kafka-1, kafka-3, kafka-5, kafka-20, record-3, core-7, K1
- Status: fixed
- Test: SharedCopyVerdictTest.judgesTrimmedKeysInTheirOwnPartition

Model-run tests found these with a table that several partitions feed; a model-run review found K1. A skipped delete was `CAUGHT_UP`, a
restart closed its finding, and rows of a trimmed partition or an open transaction were `unexpected` in shard 0.

**Cause.** `RecordPlacer` gave an unknown key to the lowest shard, and looked a key up again only after a write or a gap. A skipped delete causes neither.

**Fix.** An unknown key goes to the shard whose gap table has it. Otherwise it goes, provisionally, to a shard that may have written it
unobserved: one with a pending entry, a trimmed one, or one whose history starts above the watermark. The lowest shard reports only a record
that every shard would call unexpected. `DeleteFeed` lists each shard's deletes through its watermark, and has the stored ones looked up again.
A delete that the watermark covers ends the earlier versions of other partitions; without a watermark, its shard is `record_overdue` meanwhile.

Further tests: `keepsFindingOfForgottenDeleteAcrossRestart`, `waitsForUncommittedInsertOfAnyPartition`, `findsSkippedDeleteOfMovedKey` and
`PlacementTest`. One case or more of each find was rerun and passed.

**Cost.** One more call to the source agents per read in which a watermark moved, with 16 bytes per delete. It can wait for a new head. If a
history no longer covers the range, every record is looked up in that shard. `LocateKeys` has new fields; an older source agent omits
them, which gives the old placement until it is upgraded.
