# A standby that follows its peer

## Problem

Both source agents of a shard fetched, parsed and analyzed every write. In `6105ff6`, projecting was over a quarter of the auditor's CPU at 256
bytes, and two fifths at 1 KB. It also doubled the reads from the source, which P5 cannot afford.

## Designs

| | Two readers (`609c4084`) | A following standby (`22434ad8`), chosen |
|---|---|---|
| Reads from the source | Two | One, and two for 45 s or more after a start or a failure |
| Errors of the two agents | Independent | A wrong fingerprint reaches both |
| Failover | At once | After the standby's next read |

Independence was worth little: a copy asks one agent at a time, and nothing compared the two. The checksum below now does.

Rejected without building them:

- **The feed as one more `SourceReader`.** A sink takes documents, not fingerprints, and a reader has a fixed set of shards. It would
  need one reader, with its Kafka clients, per peer. Instead the one reader suspends and resumes single shards, and stays connected.
- **A feed of all sink calls.** Schema changes, truncations, holes and pending entries would each need a second implementation.
- **A standby that fetches, but takes the hashes from its peer.** It has no failover logic, but spares the source nothing.

## Rules

- The feed has only entries and heads. Across anything else the peer refuses, and the standby reads the source until it is past it.
- Each request has the history ID, the position and a checksum of all live records at that position. Equal history IDs are not enough:
  after an unclean election, one reader may have seen entries that the other never saw. Each page has a checksum of its own.
- A standby evaluates no round against a peer's head. A round ends the following, so its head, its pending entries and its lookups in
  the log are the agent's own, as before.
- The standby resumes after the last head that it got, with the peer's resume token, as after a transfer. So its history has no hole.
- Copy agents used to stay with the agent that they had failed over to, so in time both agents would have read the source again. They
  now return after 35 round intervals, if the preferred agent answers a probe. That is longer than the interval at which an agent
  that lacks history repeats its redirect.

**PostgreSQL then still had two readers** ([now one](postgresql-one-sender.md); the limits on a slow peer [are gone too](source-loops.md#overload)). A suspended reader's slot would have to advance, which decodes the WAL too, and a temporary slot
ends with its agent. A Debezium topic is not followed once the reader has seen a truncation.

## Measurements

In [the comparison with `6105ff6`](write-cost.md), the projection threads fell from 7.7 to 9.2 µs per write to 2.8 at 256 bytes. That
includes the faster text hashing. Sending the feed added about 0.6 µs to the request threads, and both source agents together fell from
12.4 to 15.1 µs to 10.2 to 10.4.

The two designs alone ran side by side only once, on a saturated machine, with `write-cost` at 6,000 writes/s of 256 bytes:

| µs per write | Two readers | Following standby |
|---|---|---|
| Fetching and projecting | 9.2 | 5.7 |
| gRPC threads | 5.8 | 8.6 |
| Both source agents, without compilation | 18.9 | 20.1 |

So the feed's two calls per second and peer cost as much as it saves at that rate, and it pays only on busier agents or larger documents.
It was chosen for those, and for the source's load. An earlier pair at 15,000 writes/s is void, because the appliers starved.

The standby's run failed the checker: 9 of 1,854 verdicts were older than 5 s, at about the time when the copies returned to their
preferred agents. The cause is not proven. A return then wasted one round on an agent that did not know the session, which is now fixed.

`standby.yaml` kills, pauses and cuts off one source agent each while it is followed, with one view 30 s behind. It passed twice on a busy
machine: 100% and 99.95% of 16,260 verdicts were fresh, and all 165 faults were found, within 3.8 and 5.9 s. In the first run, the standby
read the source 0.2 s after the kill and 2 s after the pause. The deterministic simulation does not model the feed.

On a saturated machine, the peer's head is often older than the limit of 2.5 s. The standby then reads the source too, and tries again
after 10 s, 20 s and so on. So the saving is lost exactly when CPU is short, and agents must be sized for all of their shards.

A standby now also reads the source to [take over](takeover.md) from a peer that is behind.
