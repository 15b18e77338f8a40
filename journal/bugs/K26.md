# K26: a stored position is taken as proof of earlier RocksDB writes

- IDs: K26
- Status: fixed
- Test: RocksDbConnectorTest.takesNoStoredPositionAsProofOfEarlierWrites

Found by a model-run review of the code. A writer that logs a later entry, and then applies an earlier one without the WAL, could get a finding for it.

**Cause.** The reader declared that hidden writes follow all visible ones.

**Fix.** It no longer does, so only a later logged write or a flush releases an external watermark.

**Cost.** Without `uses_wal: true`, a skip among the last writes of an idle store is `record_overdue` instead of `MISSING`.
