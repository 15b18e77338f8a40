# K47: a skip in an idle store that may hide writes is only overdue

- IDs: K47
- Status: impossible to fix
- Test: IndistinguishableHistoriesTest.confirmsASkipInAnIdleStoreThatMayHideWrites (expected to fail)

Known from a model-run review. Its proof was checked again.

**Cause.** A watermark from outside a Lucene or RocksDB store can cover writes that no file shows yet.

**Fix.** None. History A: the last record is in the writer's buffer. History B: it was skipped. Files and offsets are
equal until the next commit or logged write, so `UNKNOWN` is the only answer that is right for both.

**Cost.** None.
