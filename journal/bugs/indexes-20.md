# indexes-20: a damaged watermark makes loss look like lag after a restart

- IDs: indexes-20
- Status: fixed
- Test: RocksDbConnectorTest.neverTakesUnreadableWatermarkForNoClaim

Found by a model-run test of 73584b5f. Fifty unreadable records were `LAGGING`.

**Cause.** The last decoded watermarks were not in the checkpoint, so an unreadable one claimed nothing.

**Fix.** The checkpoint holds them. A shard whose watermark is unreadable and was never read is `copy_unreadable`.

**Cost.** See indexes-16 for the checkpoint's version.
