# takeover-1: after a failover, a record whose tombstone compaction removed counted as lag

- IDs: takeover-1
- Status: fixed
- Test: CompactedLogTest.keepsRemovedTombstoneUndecidableAcrossFailover

One model-run test of `compaction.yaml` broke `Status/healthy_with_gap`. `listing/0` was `LAGGING` 1.5 s after its source agent was killed,
although it had lacked a removed tombstone for 14 s. The run was not kept; the unit test shows the same verdict.

**Cause.** Only the audit session knew that the log had lost the entry. A new session reports the key as unchecked until it has asked the
brokers. The gap table opened a new provisional gap for that, and a gap counts as lag for its first 2 s. A source agent that had read the
compacted log never knew of the tombstone, so with it the key counted as lag until its next entry was due.

**Fix.** The table keeps both facts while the copy holds the same record (`TrackedKey.addRemovedTombstoneTo`). They end with a write of
other content, a new history, or a due entry that is in the log.

**Cost.** None on the ordinary path. No format or message changed.
