# indexes-28: a record that an unread SingleDelete uncovers is not found

- IDs: indexes-28
- Status: open, only scans after every compaction would find it
- Test: RecoveryTest.reflectsSingleDeleteThatWasFlushedBeforeFirstRead

Found by a model-run review of the fix. It is what remains of indexes-17: the `SingleDelete` was flushed before the agent's first read, or never logged, and none follows in the WAL.

**Cause.** No table property tells a `SingleDelete` from a delete, so the reader does not know that a compaction can uncover a version.

**Fix.** None. A scan after every compaction would load every store.

**Cost.** None.
