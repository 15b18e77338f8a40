# Model-run test of the latest fixes for Kafka, at 3d0958bf

The finds are [1](../bugs/topics-r10-1.md), [2](../bugs/topics-r10-2.md), [3](../bugs/topics-r10-3.md), [4](../bugs/topics-r10-4.md), [5](../bugs/topics-r10-5.md) and [6](../bugs/topics-r10-6.md).
Stores were separate processes, and catchup ran as `catchup run`. The cases wrote Debezium's records themselves.

## What passed

Each row ran once per listed variant, from scripts that were not kept.

| Subject | Run | Result |
|---|---|---|
| The leader's proof | Three brokers without load. A follower is paused, then killed; catchup restarts; the partition is reassigned. Kafka 4.3, also with SASL and only the topic's three ACLs; 3.3.2 with KRaft; 3.9.1 with ZooKeeper | `CAUGHT_UP` in each sample but the restart's, at most 5.3 s old. Each wait passed within 5.4 s |
| A deposed leader | The same, but ZooKeeper. The leader is isolated, and its successor unreachable | `UNKNOWN`, and no wait passed. `CAUGHT_UP` within 5 s once the successor was reachable |
| A paused controller | Two brokers; then the follower is killed too | `CAUGHT_UP`, then `UNKNOWN`, and `CAUGHT_UP` 2 s after the controller resumed |
| Waits | A trailing commit marker, an open transaction, a trailing abort | Only the open transaction held the wait |
| Abort indexes | Three interleaved producers with over 500 aborts, under `compact`, under `retention.bytes` with an upgrade from 04327ffc, and under both. The follower crashes, and is replicated again | No finding, and no reason that names an index among the five most frequent states of each phase |
| Damage in `kafka-log` | A lost `.txnindex`; a lost first segment under `retention.bytes` | `UNKNOWN` after 35 s, and `CAUGHT_UP` 2 s after the repair; `MISSING` after 37 s |
| Replays | 3,000 keys of three partitions, in a PostgreSQL sink without a watermark | `record_overdue` without a finding. Later damage to two rows was found |
| Marked deletes | A missed marker that a tombstone follows | `MISSING` after 1 s |

## Leads

- With a `debezium` topic, narrow ACLs and a dead follower, ages reached 5 s. With 100 agents the queries are 2 s apart, which may approach `max_verdict_age`.
- The scans of `SurplusRows` block a round for up to 4 s, and are outside the read budget. One run had an age of 5.5 s.
- Read only: a wrong branch of a JSON Schema that has a logical type would decode a value wrongly, instead of failing.
- Not run: Avro, the proof under load or with two source agents, tiered storage, a leader's damaged `.txnindex`, skewed timestamps (K25), and replays of compacted or trimmed topics.
