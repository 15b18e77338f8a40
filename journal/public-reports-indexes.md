# Public bug reports on indexes and embedded stores

A model-run review of the OpenSearch, Lucene and RocksDB connectors, by a reviewer that wrote none of them. Each report
was read as a stored excerpt. The expected answer was written as a test first, and then run against OpenSearch 3.5,
Lucene or RocksDB with the connector's default options. The writes of sinks were sent by hand. These tests check the
rows and errors that a reader delivers; the verdicts below follow from those, and were not read from a monitor.

## Reports

| # | Report | Case | Expected | Got | Fix |
|---|---|---|---|---|---|
| 1 | [bearded-avenger 490](https://github.com/csirtgadgets/bearded-avenger/pull/490), [Elasticsearch 16514](https://github.com/elastic/elasticsearch/issues/16514) | 7.5 is written to an integer field. `_source` keeps it, the index holds 7, and no search finds it | `corrupt` | **Intact** | A fraction in any integer type is a defect, also in a string or an array |
| 2 | [Elasticsearch 5511](https://github.com/elastic/elasticsearch/pull/5511) (a feature), [30862](https://github.com/elastic/elasticsearch/issues/30862) | `norms` are disabled on a filled field, or `_field_names` on an index. Searches still work, but `exists` finds nothing | Not `MISSING` | **Every document `corrupt`** | `configuration_mismatch`, because a value that was never indexed looks the same |
| 3 | [Elasticsearch 9415](https://github.com/elastic/elasticsearch/issues/9415), [42592](https://github.com/elastic/elasticsearch/issues/42592) | A document that is not JSON is accepted, and breaks each response that holds it. 3.5 still accepts comments and a byte order mark | That document `corrupt` | **The whole view `UNKNOWN`** | The page is bisected, and that document is read through a source filter |
| 4 | [Wildbook 1680](https://github.com/WildMeOrg/Wildbook/issues/1680) | A page exceeds `max_result_window`, here 50. `max_terms_count` acts alike | `CAUGHT_UP` | **Listing keys, or the read itself, failed** | Every page obeys both settings, also in the scrub |
| 5 | [OpenSearch 7470](https://github.com/opensearch-project/OpenSearch/pull/7470) (a feature) | The index has a default search pipeline that filters hits and renames a field | `CAUGHT_UP` | **The reader got the rewritten hits** | `search_pipeline=_none` |
| 6 | [OpenSearch SQL 5220](https://github.com/opensearch-project/sql/issues/5220) | The node allows no further point in time | `UNKNOWN` that names the limit; no full read afterwards | As expected | |
| 7 | [Elasticsearch 56273](https://github.com/elastic/elasticsearch/issues/56273) | After a rollover, an update leaves one ID in two indexes of an alias | Not `CAUGHT_UP` | `configuration_mismatch` | |
| 8 | [Elasticsearch 22882](https://github.com/elastic/elasticsearch/issues/22882) | A `float` field rounds 1485851710.686809, as it does a query | Intact | As expected | |
| 9 | [Connect Elasticsearch 307](https://github.com/confluentinc/kafka-connect-elasticsearch/issues/307) | `write.method=upsert` keeps a member that the new version lacks | `corrupt` | As expected | |
| 10 | [RocksDB 12223](https://github.com/facebook/rocksdb/pull/12223) | An external reader opens plain tables | Not `MISSING` | **Every row absent**, since the engine calls another format corruption | Another table format, or a newer `format_version`, is a `configuration_mismatch` |
| 11 | [Kafka 21446](https://github.com/apache/kafka/pull/21446) (a feature) | Kafka Streams upgrades a store, and keeps its rows in two column families meanwhile | Not `MISSING` | **Each moved row absent** | Its timestamped families are a `configuration_mismatch` |
| 12 | [RocksDB 3741](https://github.com/facebook/rocksdb/issues/3741) | The writer has another comparator | `configuration_mismatch` | **`copy_unreadable`** | The comparator is checked in the `OPTIONS` file |
| 13 | [RocksDB 11718](https://github.com/facebook/rocksdb/issues/11718) | With a prefix extractor, a seek misses keys | Intact | As expected | |
| 14 | [RocksDB 13788](https://github.com/facebook/rocksdb/issues/13788) | FIFO compaction drops live rows; rebuilt with its size limit | `absent` | As expected | |
| 15 | [Lucene.NET 487](https://github.com/apache/lucenenet/issues/487) | The ID is stored but not indexed, so updates add duplicates | Not `CAUGHT_UP` | `configuration_mismatch`, in an existing test | |

The tests are `MappingTest` and `SinkPipelineTest` (1 to 9), `WriterSettingsTest` (10 to 14) and `LuceneReaderTest` (15).

## Faults that were known

- **A misspelt `key_layout`** looked like an empty copy. The reader now searches for one key that fits, in any shard, and
  the gap table treats a store with only other keys like one that never matched. `DefaultSettingsTest` runs it with agents.
- **A writer that stops using the WAL**: see [Writers without a WAL](rocksdb-unlogged-writers.md). The rule takes a stored
  position as proof of the earlier ones, which fails if the applier reorders writes across the moment at which it stops logging.
- **A flushed insert that an unrefreshed delete offsets.** Segments that a delete empties stay in the searched reader
  until a flush, so an outdated commit need not be ignored. No request that was tried causes the internal refresh of that
  sequence, so `SegmentListingTest` models it. The attempts found another: a force merge without a flush empties the
  indexing buffer into a segment that no API lists. The searched, uncommitted segments must now hold at least one Lucene
  document for each operation since the last flush. Nested documents or a merge can inflate that count.

## The earlier list of faults

Every row for these stores has a test, with two limits. The large documents are 600 of 500 KB on a heap of 512 MiB, which
is the ratio of the original 1,200 on 1 GiB. A replica that loses an operation is modelled, and only a flipped bit is
tested on real nodes.

## Watermarks that the store does not back

The review found these two by reading. `DefaultSettingsTest` runs both with agents.

**A Lucene writer that commits its offsets before its index** had its buffered documents reported as missing. No file
shows a buffer.

| Option | Result |
|---|---|
| Believe a watermark after the next commit | Unsound: that commit may have begun before the write |
| Believe it after two commits, and claim nothing until then | Sound, but a document that is deleted from an idle index looks like lag |
| RocksDB's rule, which confirms gaps below the highest stored position | Unsound: a commit can have the document of one indexing thread and lack an earlier one of another |
| Evaluate at the full watermark; confirm lateness after two commits, and damage at once | Chosen. A skip in an idle index is `record_overdue`, unless `commits_before_watermark` is set |

Until the believed watermark has passed the start of the history, an unknown version may be an old one that a buffered
write replaces. It then counts as damage only in a key that was verified. That also applies to RocksDB.

**A misspelt `watermark_key`** claimed nothing, in Lucene too, so lost records looked like lag. A shard that has held
rows for 3 s without a position under that key is now a `configuration_mismatch`. A first load that stores its
watermark only at the end is therefore `UNKNOWN` instead of `LAGGING`; the files do not tell the two apart.

## Keys without a prefix

`key_layout: "{key}"` was refused, because a key range needs an end. 256 bytes of 0xff now stand for it.
