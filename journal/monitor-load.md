# A monitor's CPU time and query latency

## Problem

The goals are 10,000 status queries per second at a p99 of 10 ms, and 200,000 view-shards on one core. Unless stated, the runs had
four vCPUs for three monitors, 200 stand-in agents and the client, on a 32-vCPU machine with a load average of 40 to 85.
Profiles are from async-profiler.

The first run measured the benchmark: Armeria's client used a whole core and paused for up to 240 ms, and 11,883 queries
failed. `QueryLoad` uses Netty's HTTP/2 codec directly, and raises the rate in steps. All figures here use it.

## Changes

| Profile showed | Change | Its own effect, in single runs |
|---|---|---|
| Armeria's route caches hold 4,096 paths, so they only missed and evicted, and Netty sampled buffers for leaks: 11% of the CPU time | Both are off | p50 15.4 to 8.0 ms, p99 96 to 53 ms |
| The read barrier ran back to back, with a thread switch for each response | At most one read per 2 ms, and a direct executor | With the next two rows: p50 4.4 ms, p99 24 ms |
| From the code: a writer that waits for a full listing blocks every later reader | A single verdict's read overtakes waiting writers | Not measured alone |
| The views `a` to `e` collided five to a bucket, as do `replica-a` and `replica-b` | Another hash code for `ViewShard` | Not measured alone |
| One `writev` per response was 20% | Flushes are consolidated | No change beyond the noise |
| Each batch of 1,000 assignments compared the whole inventory: 43% of a starting monitor with 200,000 view-shards | The difference is updated per view-shard | Under 4% |
| Copying the evidence in young collections was 34% of collection | Reports share their names and their empty list | 29% |

## Before and after

Commits `5dcad0e` and `e85b91f`, alternately, with the same benchmark and 20 s for each figure.

| | Before | After |
|---|---|---|
| Load average at the start | 82, 40, 75 | 47, 75, 64 |
| Queries: p50 (ms) | 66, 38, 15 | 3.9, 3.7, 5.4 |
| p99 (ms) | 469, 200, 94 | 29, 29, 47 |
| Cores | 1.09, 1.15, 1.28 | 1.09, 1.12, 1.12 |
| `explain` for an absent key: p99 (ms) | 86, 228, 55 | 38, 50, 59 |
| First start with 200,000 view-shards, until all are `CAUGHT_UP` (s) | 135, timeout at 180, 149 | 73, 43, 102 |
| Collecting them (cores) | 1.06, none, 1.08 | 0.99, 0.88, 1.03 |

The queried monitor's CPU time barely fell. A likely reason is that an overloaded monitor works in larger batches.

## What failed

| Idea | Result, in single runs |
|---|---|
| Huge pages | p99 60 against 53 ms |
| ZGC | p99 108 against 53 ms, and later 252 against 24 ms. It let the heap grow to its limit of 4 GB |
| Generational Shenandoah | p99 14.6 against 23.5 ms. Not the default, because not every JDK has it, and its memory use was not measured |

## Allocation and collector settings

Each row is one change to `d5ee9c8`. They ran in turn, three times, for 20 s, at a load average of 47 to 119.

| Change | p99 (ms) | Allocation (MB/s) | Pauses in 20 s (ms) | Resident (MB) |
|---|---|---|---|---|
| None | 24, 22, 9.0 | 191, 191, 192 | 179, 385, 166 | 604, 527, 493 |
| A precompiled pattern, and one copy of the headers less (`720638b`, kept) | 19, 12, 37 | 175, 172, 172 | 301, 148, 355 | 507, 644, 592 |
| `-Xmn640m -Xms768m -XX:MaxTenuringThreshold=2` | 11, 13, 20 | 191, 191, 192 | 70, 103, 89 | 1,001, 996, 1,007 |
| Generational Shenandoah, soft limit 512 MB | 32, 33, 52 | | | 1,156, 1,099, 1,102 |

No change moved p99 beyond the machine's noise. The larger young generation cut the pause time to about a third, but still
missed the goal and would cost every monitor 450 MB, so the settings stay. Without the lower tenuring threshold, a larger one
paused for 30 ms. Shenandoah gave 7.1 ms once, at a load average of 20, and was the worst under load.

Single runs gave 15 ms without concurrent class unloading, 14 ms with compact object headers, 14 ms with a heap that never
shrinks, 19 ms with huge pages and 29 ms with two collector threads, against 12 ms unchanged. Cores matter more: on six
vCPUs, one run of the unchanged code gave 6.1 ms. That, and no change to the product, explains the figures in `docs/performance.md`.

## What is left

Under queries, catchup's own handler is 9% of the monitor's CPU time; Armeria, Netty and their system calls are 43%. Each
young collection copies the evidence of all view-shards, because all of it was replaced since the last: a pause of about 10 ms
every second or two, which alone reaches the 99th percentile. The benchmark's processes also keep the four vCPUs about 80% busy,
so each of a query's thread switches can wait for a core.

In collection, the garbage collector is 29% and cache misses in the hash tables about 20%. G1 answers the pauses by growing the
heap to its limit. Evidence in mutable arrays, indexed by view and shard, would remove most of both, and most of the time of
`explain` for an absent key, which is 20,000 such lookups. It was not built.
