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

## Offset holes

**Problem.** A consumer sees the same hole for a transaction marker, a compacted entry and a batch whose base offset
has a flipped bit. Taking compaction for a marker, or damage for either, can blame an intact copy.

| Option | Outcome |
|---|---|
| Guess from the hole's age and the segment size; treat a one-bit jump past the head as damage | Built first. Wrong if a segment is cleaned between two reads, and blind to a flip within the log |
| Inspect only holes that look like a flip | A batch that moves down leaves a hole of its own length, which can be 1 |
| Replace the consumer with raw fetches | One fetch, but it needs our own abort filter, epoch validation and fetch sessions. Not built |
| Fetch the range of each hole again through `NetworkClient`, and read the headers | Chosen. Free without holes; doubles the bytes of a transactional topic. That load was not measured |

Offsets inside a transactional batch are markers or aborted data. Absent offsets are compaction, unless two batches
overlap, which any flip in a dense log causes.

A wrong guess: that a fetch starts at the first batch whose last offset reaches the fetch offset. The broker of
`KafkaSourceTest` compares base offsets first, and with the batches 0, 4, 8, 4 (was 12), 16 it answers a fetch at 11
with batch 16. The inspection therefore steps back until a page starts at or below its fetch offset.

### Segment edges

A fetch ends at the end of a segment, so it never shows the overlap of two batches in different segments.

| Damage | Before | Check |
|---|---|---|
| The last batch moves up | Taken for compaction, with all batches in between | A fetch at the offset that it claims must return it |
| The last batch moves down | The consumer returned to that offset forever; the shard stayed `rebuilding` | The consumer's position must not fall |
| The first batch moves down | No fetch returns it; taken for compaction | A lookup of the next timestamp returns its corrupt offset, at which a fetch must find that timestamp |

The lookup misses a batch whose timestamps do not exceed all earlier ones. Two alternatives were rejected by reasoning.
Filling the hole from a follower would revive a record whose tombstone has expired on the leader only. Checking that the
follower's records in the hole are overwritten later needs memory for their keys, an abort filter, and a second replica.

## Debezium truncations

A truncation is in one partition and deletes rows of all. Letting every agent scan the partitions of the others would
multiply the reads. Instead the same agents follow all partitions, and report heads only when all are read. One
Debezium task writes a table's topic, so it should not outgrow one agent.
