# Kafka: one fetch session per broker

**Problem.** Each read sent three `ListOffsets` requests to each leader, described the whole topic, and polled one consumer with 1 MiB per partition.
Heads appeared when the slowest part of a read had ended. One shard at 30,000 writes/s was `UNKNOWN` for 176 s of a benchmark, and one agent raised the writers' p99 by 8%.
Imitated readers had shown 1.9% for one staggered fetch per broker every 200 ms (`write-latency.md`).

**Design.** A raw `Fetch` by topic ID and leader epoch returns the records and the last stable offset together, so a head needs no other request.

| Part | Thread | Job |
|---|---|---|
| `KafkaSourceReader`, `TopicReader`, `PartitionReader`, `PartitionLog` | The caller's | All state; decoding and delivery |
| `ReadScheduler`, `BrokerBudgets` | The caller's | When each broker is read, and for how much |
| `BrokerChannel`, `LeaderReader` | Two per broker | Requests, CRCs, decompression, the abort filter. One follows heads in a session; the other reads backlogs and holes |
| `ClusterWatcher` | One | Describes all topics every 10 s, and a failing one at once |
| `ControllerProbe` | One per broker | The lease against a deposed leader |

Requests and results are values, and a result counts only if its request is still the partition's latest.

## What a fetch does not tell

The consumer and `ListOffsets` had hidden these. All but the last were found by reasoning about the broker's code, before a test failed.

| Trap | Wrong answer | Check |
|---|---|---|
| A throttled incremental response is empty, like one in which nothing has changed | An old head with a new time | No head if it is empty and has a throttle time (`FetchSessionTest`) |
| A session reports a new high watermark, but not a new last stable offset | The same, if a full response has no room for the records | A partition with an open transaction gets no head by omission from a full response |
| A new leader's high watermark can be below its predecessor's | A false truncation | One `ListOffsets` per leader epoch and connection, which fails until it has caught up |
| The broker reads its offsets before the records | Records above the head, and then a false truncation or corruption | A page ends at its last stable offset |
| A follower answers a consumer's fetch too | A follower's head | The fetch states the leader epoch |
| No fetch shows that the topic has gained partitions | A key that has moved looks corrupt | Each fetch also asks for the partition after the last, and must get `UNKNOWN_TOPIC_OR_PARTITION` |
| A corrupt follower was excluded in a result that failed | The rebuild restarted forever | Exclusions outlast a failure |

The absent partition adds to the broker's count of errors. The alternative, a description per second, grows with agents times partitions, and leaves a second for a false finding.

`last_fetched_epoch` would make the broker compare epochs in each fetch. It is not used: no CRC covers a batch's epoch, so one flipped bit would restart the history in a loop.

## The lease

[A proof](kafka-leader-proof.md) has replaced it.
A broker that has lost its controller answers as the leader, so each was sent a `DescribeQuorum` per second: agents times brokers requests, all at one controller.
Each answer already lists when every broker last fetched from the controller. One answer now extends all valid leases, and a broker is asked itself only when nothing has extended its lease for a second.
Without `Describe` on the cluster the answer is a denial, which extends only the lease of the broker that forwarded it, as before.

A rising high watermark also proves leadership, but not for idle partitions. That was not built.

## Debezium

A truncation in one partition concerns all. Their heads are therefore reported together, with the time of the oldest. A partition that delivers a later event before it knows of the truncation is rebuilt,
which staggering would make the rule. So the brokers of such a topic are read at once, and their responses are applied together.

## Backlogs

What was written in the last two minutes used to be read unpaced. That period is now 10 s. The rest of an outage's writes becomes free at twice their write rate, on top of the budget.
The budget alone was rejected by calculation: 160 agents have 50 KiB/s each, so 30 s of a shard at 9 MB/s would take over an hour. The budget now counts bytes as received, since those are the broker's cost.

## Cost

One broker without its C2 compiler, on a machine with a load average of over 100, so only the ratios count. One run each, with a counting consumer; the former reader
(3e8c35ec) was polled five times per second. Figures are CPU milliseconds per second, of the reader's threads and of the whole broker, which holds 2,002 partitions in every row.

| Idle shards | Reader, before | Reader, now | Broker, before | Broker, now |
|---|---|---|---|---|
| One | 30 | 18 | 100 | 86 |
| 1,000 partitions of one topic | 57 | 31 | 125 | 104 |
| 1,000 topics (two runs) | | 46, 43 | | 158, 134 |

So 1,000 idle topics cost the reader 2.5 times as much as one, and the broker about 60 µs per topic and second: it visits each partition of a session, and answers for each absent one.
The reader's profile is flat. Reading idle topics less often was rejected, since damage to a cold table would wait for its head.

One partition of 2M records of 260 bytes, unpaced: 1.30 to 1.36M records/s before, and 1.14, 1.82 and 1.93M now, at 0.58 against 0.44 to 0.66 µs each.

## A hot partition that never caught up

In one of two runs of `ledgerfield.yaml` on separate machines, the shard with 30,000 writes/s was `UNKNOWN` for 169 s, until the load ended, while its agent's machine was 70% idle.
That machine received 70 MB/s instead of 10. The limit on a response's decoded records was divided equally among the partitions with records, some hundreds,
so the hot one kept about 140 KB of a page of up to 10 MB, and fetched the rest again. The further it was behind, the longer a fetch took, and the more neighbours had records by the next.
The test of a hot partition had one neighbour. Shares now follow the sizes of the pages (`HeapShares`).

## Topics

A Debezium topic is named `shop.public.orders` and its sink's table `orders`, so tables that are found by a pattern would never match. `topic_prefix` removes the difference.
A listing first asks whether its broker reaches the controller, and asks by name for each topic that has vanished: an isolated broker or a revoked ACL must not archive findings.

A throwaway run had 30 tables through Debezium into its JDBC sink, with 100 writes/s, two restarts of the agent, a new table and a truncation. It gave no false finding, and named three damaged rows in three tables
within 2 s. The table without a primary key stayed `UNKNOWN`.

## Left on the reader's thread

Decoding, TOAST lookups, the search for a truncated table's rows and requests to a schema registry still run there, so they can delay every head of the reader, each by up to its timeout.
