# indexes-15: records that a RocksDB recovery lost stay verified

- IDs: indexes-15
- Status: fixed
- Test: RecoveryTest.reflectsWalFileThatRecoveryHasLost

Found by a model-run test of 73584b5f. After a restart without one WAL file, the view stayed `CAUGHT_UP` while the store lacked ten records.

**Cause.** The feed assumed that a recovery's flush holds every batch that the agent had read.

**Fix.** No file tells which batches a recovery has found, so a writer's restart with unflushed writes causes a scan.

**Cost.** One scan of all shards for each such restart. `WalFollowingTest` now expects no scan only after a restart without unflushed writes.
