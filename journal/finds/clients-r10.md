# Finds: index copies, values and repairs

Model-run tests of the changes since 04327ffc, with the unchanged programs as separate processes. They began on 18d487a9, and went on with b0a39f4a and a2d8575e.
The bugs are `clients-r10-1` to `clients-r10-8` in `journal/bugs/`. Only `clients-r10-2` is a regression.

## What passed

Each of these ran once.

| Area | Covered |
|---|---|
| Intact OpenSearch documents | About 60 mappings with up to 22 values each: 18 analyzers, normalizers, `wildcard`, `flat_object`, nested objects, ranges, `completion` and multi-fields, with empty, long and non-ASCII values |
| Unsearchable OpenSearch values | 20 values that `ignore_malformed` or `ignore_above` drops, also beside a valid one and in nested objects, were `corrupt` |
| OpenSearch settings | Low limits for results, terms and tokens; segment replication, concurrent search, index sorting, read-only blocks, a hidden index, and no expensive queries. Under `data_path`, an alias whose filter has `now`, and a changed filter |
| RocksDB | 21 sets of writer options, each with a restart, flushes, a compaction and a lost record. Among them compressed, recycled and tracked WAL files, `unordered_write`, in-place updates and partitioned indexes |
| Lucene | A sorted index without compound files and with a parent field; `LongField`, `IntField`, `DoubleField`, `FloatField`, `KeywordField`, floating-point doc values, and text with offsets |
| Lookups through indexes | 26 PostgreSQL tables on a subscriber and a standby, with nondeterministic collations, hash indexes and 300 updates a second. 34 of 36 MySQL tables, and virtual and prefix indexes of a partitioned table under writes. No damaged index was staged |
| Kafka formats | The cases of `values/topic_matrix`: 14 types in six formats and five kinds of copy. 28 of 29 pairs of a Debezium type and a MySQL column |
| Names | 19 unusual table names and over 20 column names, such as `_position`, `a.b` and `{shard}`, in the audit, `verify` and `repair` of both databases |
| `verify` | 16 shapes of PostgreSQL table with only `SELECT` and without logical decoding. 21 differences of the schema, most with 110,000 rows. MySQL tables with other engines, character sets and cascades |
| `repair` | Ten rounds on a partitioned table without a key under writes, savepoints and streamed transactions, with a killed, a paused and a concurrent run. Both tables were equal after each, and the applier had no error. Two subscriptions of one table are refused |

## Leads

Seen once, without a case:

- A repeated Protobuf message named `...Entry` with the fields `key` and `value` is read as a map, also if it is none. A copy that holds the list is `corrupt`. One that holds a map, with only the last of two equal keys, is not.
- A `char(n)` value that a topic has with its padding is `corrupt` in a MySQL `CHAR` column, which removes the padding.
- An object in a `long` field with `ignore_malformed`, beside a number, is not reported. Nor is a compared `binary` field, which no search finds.
- `verify` is `UNKNOWN` for a subscriber that has the source's primary key but another replica identity, or a unique index in place of the key. So it is for a table without columns, and a MySQL table whose only key is a unique index.
- `repair` deletes the rows that a subscriber has kept because its publication omits `TRUNCATE`.
- One of two concurrent repairs exited with 2, although both tables were equal 3 s after the writes had stopped.

Not run: OpenSearch with replicas, Elasticsearch, a real Debezium connector, and PostgreSQL or MySQL sources with an index as the copy.
