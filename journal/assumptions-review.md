# Assumptions, defaults and malformed input: a model-run review

The connector documents listed limits under which a verdict could be wrong, and several decoders had no fuzzer.
A model that had not written the code read those limits and the code behind them, and read the log recovery and the
entry limit in the source of Ratis 3.3.1. Kafka, RocksDB and Lucene were checked by tests against the real
engines; their sources were not read again.

## Fixed

| Fault | Change | Test |
|---|---|---|
| A torn Raft entry failed the start with a checksum error | Ratis keeps the readable prefix | `StorageTest`; it fails without the change |
| `explain` called an absent key correct in an unreadable copy | Every shard's evidence must be usable | `ExplainTest` |
| A lost narrowing call held its shard for 15 s | 4 s, unless the answers are large or a call has timed out | `RoundBatchTest` |
| A flipped base offset moved a batch down, up or past the head | The shard is unavailable; see [kafka-reader.md](kafka-reader.md#offset-holes) | `KafkaSourceTest` |
| A Debezium truncation in one of several partitions | The same agents follow all partitions, and all shards are unavailable | `KafkaSourceTest`, `SourceAssignmentTest` |
| A hole within 5 s of the head always counted as a marker | The batch headers decide | `HoleInspectionTest` |
| Several flipped bits in a Lucene block matched one bit with probability 2^-13 | CRC32 and CRC32C must locate the same bit | `FileChecksumsTest` |
| Lucene damage that could not be attributed marked the whole segment | Stored values are compared with the index; what remains is `UNKNOWN` | `DamagedSegmentTest` |
| `ExitOnOutOfMemoryError` also fires for an error that is caught | Agents stop only for an uncaught `Error` | `FatalErrorHandlerTest` |
| Scrubs required direct I/O | They use the page cache without it | `ScrubberTest` (Lucene); none for RocksDB |
| The MANIFEST was read once | Each scrub pass reads it | `ScrubTest` |

For the failed allocation, decoding damaged segments in a child JVM was considered and not built: it would name a
whole segment where the present code names documents. The cost of the handler is that a library which catches
`Throwable` can hide an exhausted heap until one of the agent's own threads meets it.

## Fuzzing

All runs are seeded and have a timeout. `Fuzzer` also limits each input to 128 MiB of allocation; the first and
last rows have only the heap as their limit.

| Decoder | Inputs | Result |
|---|---|---|
| Round messages, between a real `AuditSession` and `CopySession` | 600 seeds of 100 rounds (`-Dfuzz.seeds=600`), a quarter of the messages mutated | No hang; a new session counted the gaps exactly |
| Kafka segment | 5,000 | No fault |
| RocksDB WAL and MANIFEST files | 300 each | No fault |
| RocksDB write batch, version edit | 20,000 each | An internal key under 8 bytes raised an unchecked exception; fixed |
| pgoutput relation and update | 20,000 | No fault after a fix found by reading: a value's length was allocated unchecked |
| Monitor snapshot in a backup | 500 | An unknown enum value raised an unchecked exception; fixed |

RocksDB's `ConcurrentWriterTest` had failed once on two cores. Three runs of its three seeds under
`taskset -c 0,1` passed.

## A wrong guess

Ratis refuses an entry above 4 MiB, and keys have no length limit, so 1,000 findings with long keys seemed able
to block the log. Splitting of batches was added. Its test passed without it, with an entry of 6 KB for ten keys of
500 KB, because findings truncate key names. The splitting was removed.

## Not fixed

| Limit | Reason |
|---|---|
| A flipped base offset that hides the first batch of a segment of a compacted topic, if no in-sync follower holds its records and a lookup by timestamp misses it | Every response of every broker equals the one after compaction; see [kafka-reader.md](kafka-reader.md#filling-holes-from-a-follower) |
| History IDs differ after a truncation | A new agent cannot tell an unclean election from a clean one. Different IDs only restart gap ages and keep findings open until the copy is fully correct (`RepairRule`). If the new agent is the first to serve a copy, the inferred watermark carries over, as a stored one does: records that the copy lacks below it then count as missing, not as lag |
| A flip in an overwritten record of a broker's log | Every live record is correct, and a finding needs a key |
| Lucene damage to several bits of a file that was never seen intact, none of which changes a declared field | Only the footer's CRC32 exists, and it can point to an undeclared stored field of another document |
| A `disableWAL` write that no logged write follows | It leaves no trace outside the writer's process |
| Damage to an older Raft segment or a snapshot, which a power loss does not cause | Not tested; by reading, the monitor refuses to start until its data directory is emptied |
