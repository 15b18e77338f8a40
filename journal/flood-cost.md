# A flood in every shard

## Problem

`skips-at-peak.yaml` skips 96,000 entries over the 4,000 shards of a `max_applied` view, at 100,000 writes/s. All runs here are model-run. At `cd824ea6` it failed on 32 cores:
87.1% fresh, skips at 50.1 / 59.9 s (p50 / p99), lone faults at 2.5 / 12.5 s, 418 gaps late and 595 findings closed late. On 15 machines, copy agents sent 12.5 GB.

## Whose requests failed

773,042 of the 968,000 samples that were not fresh were failed requests. The recording has each request's times, and both sides were at fault.

| Failure | Evidence | Whose |
|---|---|---|
| 13 to 59% of single queries, in every 10 s from second 0 to 140 | Their send and reply times are equal. The client refused a query beyond 256 in flight, which at 1,667 per second is a latency of 154 ms | The testbed's |
| Most status listings timed out, also before the first fault | A listing of 11 MB took over 5 s, and one of the findings, of about 30 MB, took 3.5 s. The first takes the state's lock 78 times | Mostly the monitor's |
| The 110 ms per MB of both | The monitor waited for its client after each 128 KB, and the JDK's client switches threads for every few buffers. A runnable thread waited three to five times as long as it ran | Both; not measured apart |

In 40 s of the flood, a follower's four HTTP threads were parked on the state's lock for 40 s, and its gRPC threads for 55 s, although writers computed for only about 6 s.
A reader that once missed the lock queued behind every waiting writer, and each of those had to be scheduled in turn.

## What followed the open findings

| Work | Before | Now | Commit |
|---|---|---|---|
| A result with an unconfirmed gap, since that ages | All groups, about 75 bytes each, to each monitor in each round | About 3 bytes for a group that has at most aged | `d068805f` |
| Recording it | On each of the transport's threads | On one thread, so at most one such writer waits | `d068805f` |
| A listing of 10 MB | 77 waits for the client | Under 10, within a shared 16 MB | `4f392930` |
| An offer of findings | In every call until a round showed it: up to 20 times, each waiting for the store's loop | Once per round or 2 s, without waiting | `087db19a` |
| A lone finding behind a flood | After all queued view-shards | In the next batch | `087db19a` |
| Closures per batch | 1,000 | 4,000 | `087db19a` |
| The backup of a table whose rows are all findings | Every 4 s, and after each write | Every 60 s | `087db19a` |
| A view-shard with a failure | A whole report in every response, up to 20 per second | When it changes, and else twice per second | `951d1e49` |
| Responses while findings change, each of which visits all view-shards | 60 per second and agent | 30 | `e6b33803` |
| Backups for a restarted agent | In every request | At most twice per second | `c8ee2fa0` |
| Findings that the leader compares for one new one | All of its view-shard, four times | The changed ones | `070acb06` |
| A request for the findings of one view | Every open finding, under the lock | Each view-shard with findings once | `69b3ee31` |
| The testbed's memory, on four cores | 1,174 MB resident | 870 MB: it parses one element at a time, and shares equal findings | `0d2e674d` |

These counts are each change's own gain; tests assert most of them. Times were measured only for the changes together.

The costs: under constant change, a follower learns of a failure up to 200 ms later. A lost offer is repeated after up to 2 s. A copy agent that loses its disk
continues from positions that are up to 60 s old, if all its gaps were findings. Each response takes one more thread switch.

## On 15 machines

One run of each commit, with TLS. In the first, the coordinator lost 58% of its time to its host, and a [stalled lookup of compaction](bugs/scale-r7-4.md) left source agents behind. The second also has the fixes of that and
of narrowing, so only the last three rows are owed mainly to the changes above.

| | `cd824ea6` | `8c51d7ff` |
|---|---|---|
| Outcome | Failed: 26,322 late, 19,267 closed late | Passed |
| Skips, p50 / p99 / max (s); the limit is 45 | 54.3 / 86.2 / never | 46.3 / 47.4 / 48.9 |
| Lone faults, p50 / p99 / max (s) | 5.5 / 35.0 / 53.5 | 0.64 / 1.60 / 2.02 |
| Fresh (%) | 15.9 | 100.000 |
| Sent by copy agents (GB) | 12.5 | 2.5 |
| CPU seconds of the `reports` threads | 243 | 63 |
| Of the monitors' gRPC threads and collectors; of the proposer | 282; 35 | 98; 13 |

The monitors now send 21.7 GB to the testbed's clients, which ask for every open finding eight times per second. That takes the list threads 100 CPU seconds.

## On four cores

600 shards, 2,000 writes/s, 600 queries/s, 14,400 skips and 230 lone faults, with three monitors and without a node failure. That saturates four cores, as the full size does 32. The nodes have only
the C1 compiler, and other work loaded the rest of the machine to a varying degree, so compare the times roughly.

| All passed | `cd824ea6`, first and last run | Through `087db19a` | `e21ed1d4` | `0d2e674d` |
|---|---|---|---|---|
| Skips, p50 / max (s) | 49.7 / 53.7; 48.5 / 52.4 | 48.0 / 53.0 | 46.2 / 48.9 | 46.8 / 51.4 |
| Lone faults, p50 / p99 (s) | 2.63 / 4.68; 1.50 / 4.77 | 1.32 / 3.96 | 0.63 / 1.64 | 0.56 / 3.25 |
| Fresh (%) | 99.996; 100 | 100 | 100 | 100 |
| Sent by copy agents (MB) | 406; 440 | 258 | 270 | 262 |
| CPU seconds: copy agents, monitors, runner | 92, 116, 110; 90, 125, 110 | 98, 127, 84 | 93, 126, 82 | 87, 117, 76 |

**The run of `0d2e674d` misses the targets of 50 s and 2 s.** While its gaps were being confirmed, the runner's threads waited for a core eight times as long as they ran, against five to seven times in the run before.
The last two columns also have other changes to the agents.

**A wrong guess:** that the deltas would cut the agents' and monitors' CPU time here. It stayed the same. A likely reason is that the freed threads answer more often, so fewer results are merged.
The first changes also left the leader as the bottleneck: with C2 and a flight recording on the same four cores, its two HTTP threads were parked on the lock for 42 s of 60, and those of the followers for 4 to 5 s.
That run failed, with 99.5% fresh and lone faults at 7.5 s, and led to `070acb06`.

## Options that were not built

| Option | Estimate | Why not |
|---|---|---|
| Groups dated by the monitor's cursor, like their details | 11 bytes for each instead of 3 | A monitor that lacks one could not use the result at all. State on the stream cannot be incomplete |
| Compressed backups | A third of the size, for about twice the CPU time that it saves | They are most of a flood's remaining bytes, 9 MB/s at full size while gaps age, and no bottleneck |
| Responses with only the urgent view-shards | A third of the `reports` threads' time, at 1,500 view-shards per agent | A second kind of response, for a density that a fleet of 600 hosts does not have |
| A cache of each finding's JSON | Half of a listing's time | 400 bytes of heap per finding |
| Planning under the shared lock | No query would wait for it | The planner's state would need a lock of its own, and it now has less to do |
| HTTP/2 for the testbed's queries | Less CPU time on both sides | It would lighten the monitors' load, and so the check |

## What still follows the open findings

A round that changes one group lists all groups of its view-shard again, and an offer has the metadata of all. Both are bounded by 1,024 groups. In a profile, no part of that round was over an eighth of the store's loop.
Each unconfirmed gap is aged in each round, and an agent rewrites its files of gaps and findings whole while any changes.
