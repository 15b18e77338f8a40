# indexes-24: supported writer settings give a lasting copy_unreadable

- IDs: indexes-24
- Status: fixed
- Test: RecoveryTest.readsMoreLiveWalFilesThanItKeepsDeletedOnes

Found by a model-run test of 73584b5f. Over 256 live WAL files, or a relative `wal_dir`, gave `copy_unreadable` with a detail that did not help.

**Cause.** The limit on open WAL files counted live ones. A relative `wal_dir` depends on the writer's working directory, which no file records.

**Fix.** Only deleted and archived files count. A `wal_dir` that the agent cannot find is a `configuration_mismatch` that says what to change.

**Cost.** One file descriptor for each live WAL file.
