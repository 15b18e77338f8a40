# Reading Kafka

**Problem.** Every audit round needs a fresh head for thousands of partitions. One dead broker must not
delay the rest, and the reads must add little load.

**Options.** Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| `Consumer.endOffsets` | Blocks until every partition answers, so one stopped broker delays all. |
| Raw `Fetch` requests through `NetworkClient` | Head, topic ID check and records in one round trip, but the API is internal and aborted transactions would need our own filter. |
| One admin client per leader for heads, one consumer with idle partitions paused | Chosen: public APIs, and a future per partition. |

**Consequences.**

- Records do not carry the topic ID, so a shard is marked only after a description that was requested
  after its last read. Shards share that request, and a slow one is repeated after 200 ms.
- A paused partition sends no fetch, so a log that was truncated and refilled to the same length could go
  unseen. After a leader change the last entry is read again and its epoch compared.
- The entry that overwrote a compacted one can lie above a head that was read earlier. After a hole the
  shard therefore waits for a newer head.
