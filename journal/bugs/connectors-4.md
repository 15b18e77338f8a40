# connectors-4: after the upgrade, the keys of a finding in a damaged RocksDB block cannot be exported

- IDs: connectors-4
- Status: fixed
- Test: RocksDbConnectorTest.keepsDamagedWatermarkAcrossCheckpointOfPreviousRelease, fault case upgrade-damaged-rocksdb

Found by a model-run test. The block also held the watermark, and the view went from `MISSING` to `UNKNOWN`.

**Cause.** The reader discarded its outdated checkpoint, and so knew no watermark, although the agent's part of that checkpoint had one.

**Fix.** Before it resets a shard, the reader adopts the watermark that the sink holds.

**Cost.** None.
