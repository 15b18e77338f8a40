# indexes-16: archived WAL files count as content after a restore

- IDs: indexes-16
- Status: fixed
- Test: RecoveryTest.ignoresArchivedWalFilesFromBeforeRestore

Found by a model-run test of 73584b5f. A restored store that lacked 60 records was `CAUGHT_UP`.

**Cause.** Archived files of any number were read, even in preference to live ones.

**Fix.** Live files come first, and a new feed ignores the files that were already archived when it opened.

**Cost.** The reader's checkpoint has version 3. An agent scans each RocksDB copy once after the upgrade, which also drops rows that the older reader had wrongly kept.
