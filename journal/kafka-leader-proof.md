# Kafka: proving that a head is current

**Problem.** A deposed broker answers as the leader until it applies the election. Heads counted under a lease, which a `DescribeQuorum` renewed for up to 6 s. A lease is a timer, and it failed
for a shorter session of the controllers, a reassignment within it, a broker that applies metadata slowly, and a principal without `Describe` on the cluster ([L24](bugs/L24.md)).
It also sent the controllers requests in proportion to the agents ([L37](bugs/L37.md)). `StalledMetadataTest` showed an old head with a new time 1 s after a stall.

**Design.** A head is no longer accepted or refused. It is dated: its time is the earlier of its fetch and the latest time at which its leader is proved to have had no successor. So a late proof makes a verdict old, never wrong.

| Proof | When | Why it holds |
|---|---|---|
| Each other replica had no later epoch at time T | Always. The question is part of the fetch that its broker gets anyway | Only a replica can succeed the leader, and it raises its epoch before it accepts a write |
| The leader has applied what the controller had committed at T, and then served the epoch | While a replica is offline, or silent for 400 ms | Each election is a record in the metadata log |

The order of a fetch and a confirmation does not matter, since the earlier time counts. A leader whose log is shorter than what was read starts no new history until it is proved to be the latest.

**Wrong belief.** An earlier entry said that no request shows how far a broker has applied the metadata. Under KRaft, `ApiVersions` states that offset as `FinalizedFeaturesEpoch`, to any principal.
A broker sets it before it changes its partitions, so only the previous value counts as applied. The controller appends a record every 500 ms, so a next value follows.

| Other option | Why not; by calculation, none was built |
|---|---|
| After each fetch, a request to each other replica, as without a lease before | With B brokers, B × (B − 1) requests per interval beside the B fetches |
| Only the controller's proof | Heads are up to 1.2 s older, the rate of queries stays, and a stalled disk of the controllers [costs all verdicts](store-stalls.md) |
| Only the replicas' proof | Each restart of a broker would cost the verdicts of all its partitions |
| Reading all brokers at once, so that no head is older than its fetch | It gives up the [staggering](kafka-fetch-sessions.md), which protects the writers' latency |

**Cost.** A fetch session also has the partitions that its broker follows, each with one `OFFSET_OUT_OF_RANGE` per response. A broker that leads none of an agent's partitions gets a fetch too.
A head waits for the other brokers' turns: 133 ms with three. While a replica is down, heads are up to 1.2 s older, and up to 3 s with 100 agents or more, whose queries are spaced to 50 a second or one in 2 s each.
A lease used to cover a failover of the controller beside a dead replica; verdicts now age for that time.

One reader of idle partitions was timed for 8 s, twice, on four cores of a busy machine, with three brokers without their C2 compiler. One replica needs no check, so it stands for the former reader without its queries; that reader itself was not run.

| CPU milliseconds per second | One replica | Three replicas |
|---|---|---|
| 600 partitions: the reader | 84, 87 | 130, 122 |
| 600 partitions: the brokers, above their idle load | 38, 27 | 93, 60 |
| 64 partitions: the reader, second run | 30 | 30 |

So a partition costs its reader about 70 µs more per second, whatever its writes. The writers' latency was not measured again.

**What remains.**

- If the leader and all replicas that the reader knows miss the same election, they confirm each other. That takes a reassignment to other brokers. Their answers equal those of a cluster whose controllers are down,
  which must keep its verdicts. The reader follows once it asks another broker for the topic, which it does every 10 s in turn. For a partition with one replica, the leader alone must miss it.
- Without `Describe` on the cluster, the controller states no offset. With a silent replica, the leader then counts as current once it has applied an offset above all that the brokers had stated. That stops a stalled
  leader, but not the only leader if it lags steadily. The brokers of a cluster with ZooKeeper are trusted in that case.
