# connectors-2: rows of a new partition were MISSING while a copy agent had the former source.shards

- IDs: connectors-2
- Status: fixed
- Test: ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks

Found by a model-run test of an unreleased fix. Ten correct rows were `unexpected` in shard 0.

**Cause.** The first fix of clients-9 moved a row of an unknown shard into the reader's lowest one, although the count may be outdated.

**Fix.** Such a row is a `configuration_mismatch`, as in OpenSearch and Lucene. The test of clients-9 now requires that, no finding, and recovery.

**Cost.** One such row stops the audit of its table until it is corrected.
