# Idle view-shards, queried monitors and detection time

**Problem.** In `ledgerfield.yaml` the monitors took 816 CPU seconds, more than either agent role. The goals are 10 µs per idle
view-shard-second, a detection time of 0.5 s at p50 and 2 s at p99, and 10,000 queries/s at a p99 of 10 ms on one core with 80,000 findings.
**All three are missed**, and `ledgerfield.yaml` has not run with these changes.

**Method.** One testbed had 4,000 shards, 20,000 view-shards and 10 writes/s. Each commit started two source agents, two copy agents and
three monitors on its stores, and ran for 45 s before 20 s were measured. Figures are µs of process CPU time per view-shard-second, without the JIT
compilers. The *request mix* is 1,000 queries/s, and a listing of all verdicts per monitor and second. Each figure is **one run**,
on eight vCPUs of a 32-vCPU machine with a load average of 107 to 119. The unchanged code cost 94 µs there, and 51 in an earlier measurement, so compare ratios only.

| | Source agents | Copy agents | Monitors | Idle total | Monitors under the request mix |
|---|---|---|---|---|---|
| Before | 47.4 | 29.5 | 17.2 | 94.1 | 143 |
| Renewals | 49.6 | 19.1 | 9.5 | 78.2 | 170 |
| Also streams for the read barrier, chunked listings, and no redirect check for a renewal | 46.4 | 17.3 | 8.6 | 72.3 | 52 |

## Renewals

A snapshot that equals the last one says so. If a head that was read after its arrival is unchanged too, and time cannot change the
evaluation, the source agent replies with that head's time alone. The gap table is not touched. A monitor gets one list of such shards
per read of the store. P3 holds as before, since a renewal is a real round, with a new read of both sides.

Each entry names the result that it renews. With a cursor alone, a monitor that had missed an agent's restart would give an old result a
new age. After an unknown ID it asks for all reports, which also replaces the full call that it made every 10 s. The simulation
runs this code, and finds the mutation `renewal-needs-head` in 31 of 150 seeds.

The source agents gained nothing measurable at first. Their rounds still look up a view, a shard, a session and a peer's status for each
message. Without the last of these, the threads that serve calls fell from 13.5 to 6.3 µs, while checkpoints rose from 5.0 to 8.2.

## The read barrier

**Wrong guess.** We expected the listings and the reports to be the monitors' cost. Under the request mix they were under a third; most of it
was the read barrier, which made a gRPC call to both peers for nearly every query. It now writes to open streams, and only to the peers that
formed the last majority. After 50 ms, an error or an unapplied position, it calls all peers as before. A stream that has timed out is
never read again, so a late response cannot count for a later read.

This was measured together with the listings' change. The threads that build listings account for 3 of the 118 µs saved. A query's p50 fell from 17.0 to 6.7 ms.

## 80,000 findings

`catchup testbed bench findings`, single runs. The benchmark's 200 agents, its clients and three monitors share the eight vCPUs with other work.

| | Load average | Query p50 / p99 (ms) | Listing p50: findings, verdicts (ms) | Cores |
|---|---|---|---|---|
| Before | 60 to 120 | 8,552 / 13,697 | 565, 683 | 2.80 |
| Streams, chunks, and shared objects for unchanged gaps | About 100 | 4,080 / 8,348 | 380, 412 | 1.44 |
| The same | 40 to 60 | 8.4 / 158 | 188, 239 | 1.26 |
| Also the lock held for 256 view-shards at a time | 121 | 98 / 2,650 | 313, 351 | 1.22 |

The latencies mostly show the machine's load, so the last change has no proven gain.

## Detection time

With 32 shards, 2,000 writes/s and 200 faults, the p50 is 1.4 to 1.9 s and the p99 2.3 to 2.4 s, as before. From the code, damage waits 0.5 s for a read
of the store, then twice for a new head, and the checker's client polls every 0.2 s.

| Idea | Outcome |
|---|---|
| A second read after 100 ms instead of 250, at both agents | Run side by side: skips 1.5 / 2.7 s against 1.9 / 2.4, engine damage 1.4 / 2.2 against 1.4 / 2.3. No clear gain for more reads of the source, so it was dropped |
| Confirm from a second read of the copy alone | Not built. The source agent's check for a key that moved between shards runs between the two rounds |
| Read the head for every round | Not built. It multiplies the reads of the source, and P5 takes precedence |
| Start the reads of both agents on one grid of the wall clock | Not built. It should save 0.25 s, but makes the whole fleet read at once |

## What is left

A source agent's idle time is a third Kafka's client (two `ListOffsets` and a description of every partition, twice a second), and a tenth each its
checkpoints, its peer's statuses and garbage collection. A copy agent still visits each shard for the round and for six calls per second. Reaching 10 µs needs
heads from an incremental fetch session, and lists of changed shards in place of those visits. Rounds and reports still use one call each, not streams.
