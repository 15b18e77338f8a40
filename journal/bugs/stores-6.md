# stores-6: one shard's failing HTTP watermark stops the audit of all shards

- IDs: stores-6
- Status: fixed
- Test: HttpWatermarkConnectorTest.isolatesFailureOfOneShard

Found by a model-run test of 73584b5f. With a 503 for shard 0, a row that shard 1 had lost got no finding.

**Cause.** A read of watermarks either returned or failed as a whole. One bad value in a JSON body or a query's result had the same effect.

**Fix.** `PartialWatermarksException` carries the watermarks that were read and each other shard's cause. A list of sources passes its causes the same way.

**Cost.** One new class in the SPI.
