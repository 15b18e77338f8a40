# K93: several RocksDB features make a store `UNKNOWN`

- IDs: K93
- Status: not a bug
- Test: WriterSettingsTest.refusesAnotherComparator, WriterSettingsTest.refusesPlainTables, RocksDbConnectorTest.refusesBlobFiles

Listed by a model-run review of the code, which names no broken promise.

**Evidence.** `docs/connectors/rocksdb.md` of 73584b5f already lists blob files, other column families, comparators and table formats, two-phase commit and an application's merge operator as limits. Each gives `UNKNOWN` with its cause, and none a definite answer. A comparator or merge operator is code in the writer's process, which the agent cannot run; support for the others would be a feature. A compaction filter logs nothing of what it drops, so a shard whose scan is late is rightly `UNKNOWN`.
