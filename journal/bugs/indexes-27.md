# indexes-27: a document of a shard that the source lacks is invisible

- IDs: indexes-27
- Status: fixed
- Test: ServedIndexTest.refusesLiveDocumentOfShardThatTheSourceLacks

Found by a model-run review of the code. OpenSearch and Lucene had the mistake of clients-9.

**Cause.** Each reader left such a document to the reader of the stated shard, and there was none.

**Fix.** It is a `configuration_mismatch`. It is no finding, because an applier writes such documents between the addition of partitions and the reload that raises `source.shards`. That reload now replaces every copy's reader. RocksDB still ignores keys outside the prefixes of its shards, as documented.

**Cost.** The Lucene checkpoint has version 5, so an agent scans each index once after the upgrade. Raising `source.shards` makes agents reopen all copies.
