# K6: an unlogged RocksDB change is unseen until the next flush

- IDs: K6
- Status: impossible to fix
- Test: UnloggedChangeTest.reflectsATrailingWriteWithoutWalBeforeItsFlush

Found by a model-run review of the code. The last logged state stays verified.

**Cause.** The write exists only in the writer's memory. `UnloggedChangeTest` shows that no file changes.

**Fix.** None is possible from the files: an idle store and one with such a write have the same bytes, so `UNKNOWN` would cover every idle store.

**Cost.** None.
