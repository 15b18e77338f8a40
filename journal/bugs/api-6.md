# api-6: explain misses the converted form of a key

- IDs: api-6, api-7, api-13
- Status: fixed
- Test: ShardedSourceTest.normalizesKeyWithoutReadingTablesWhoseKeysHaveOneTextForm, ExplainTest.searchesConvertedKeyAlsoIfAnotherShardHasTypedText

Found by a model-run test of 5809c129. With 1,000 tables, a lost row that was asked for by its upper-case UUID was `never_committed` (api-6); with one of two servers down it was `UNKNOWN` (api-7). From reading, a text key of one table hid the converted key of another (api-13).

**Cause.** The conversion read the schema and a row of every table, and its timeout counted as "no other spelling". It ran only if no shard had the typed text.

**Fix.** One catalog query groups the tables by key type, and rows are read only for types with several text forms. A failed conversion adds an `UNKNOWN` record with its cause. A source whose shards can differ in key type converts the key for all shards that lack the typed text. A server that fails affects only its shards.

**Cost.** For such a source, every `explain --key` without `--shard` queries the catalog. `Source` has one more default method.
