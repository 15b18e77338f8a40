# The main job in a flood, with a slow machine, and through failures

**Questions that one machine cannot answer.** At 100,000 writes/s the stores saturate 32 cores, so every stage looks like waiting for a CPU.

1. When each role has its own cores and disk, where does the time of a flood go, and of `ledgerfield-failures.yaml`?
2. Do the changes that follow from that meet the targets at the full rate, also with one slow source agent?

All runs are model-run, with 2M initial records. [Where the time goes](where-time-goes.md) derives the limits and names the tools. One machine has 32 vCPUs. The separate ones are
15 virtual machines with TLS: 8 cores for the coordinator and for each of three with a broker and its source agent, 4 for a monitor, and 5 for a copy host.

## Before the changes

These are single runs of the tree of `7a34c777`. The one of `ledgerfield-failures.yaml` on one machine is of `f888c47e`, and also logged each read of the brokers' logs. **All four failed.**

| | Flood, one machine | Flood, separate | With failures, one machine | With failures, separate | Limit |
|---|---|---|---|---|---|
| Damaged record, p50 / p99 (s) | 2.5 / 12.5 | 5.5 / 35 | 0.89 / 10.2 | 0.80 / 5.4 | 0.25 / 0.5 |
| Skip under `max_applied`, p50 / p99 (s) | 50 / 60 | 54 / 86 | 46 / 72 | 46 / 60 | 45.5 |
| 300,000 skips in a row | Never all named | Never all named | | | |
| Late gaps; late closures | 418; 595 | 26,322; 19,267 | None | None | |
| Fresh verdicts (%) | 87.1 | 15.9 | 87.7 | 85.5 | |
| Not fresh: failed requests; over 5 s old; `scrub_overdue` | 773,042; 169,315; 0 | 2,669,844; 70,206; 0 | 0; 538,527; 339,237 | 634,952; 8; 0 | |
| CPU seconds: source agents, copy agents, monitors | 890, 1,258, 431 | 886, 1,688, 679 | 1,203, 927, 299 | 1,478, 968, 293 | 161; 131 with failures |
| Sent by copy agents (GB) | 5.7 | 12.5 | 1.7 | 1.5 | |

The coordinator of the separate machines lost 56 to 58% of its time to its host, and its requests failed before the load had begun. So those two fractions of fresh verdicts say nothing about the product.

| Median machine (%) | Computing | Kernel | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|
| One machine: flood; with failures | 76; 76 | 15; 14 | 1; 1 | 2; 6 | 6; 4 |
| Flood: broker and source agent; copy host; monitor | 31; 38; 20 | 21; 11; 11 | 0; 0; 0 | 5; 16; 28 | 42; 32; 40 |
| With failures: the same | 41; 33; 11 | 24; 8; 7 | 1; 0; 0 | 5; 5; 17 | 25; 51; 64 |

| Stage with failures (ms): p50 / p90 / p99 / max | One machine | Separate |
|---|---|---|
| First read of a host's stores | 5,224 / 12,556 / 12,620 / 12,620 | 2,998 / 6,738 / 8,673 / 8,673 |
| Until the copy is read | 91 / 802 / 5,590 / 22,234 | 42 / 218 / 790 / 9,359 |
| First round | 353 / 1,151 / 2,735 / 23,513 | 227 / 371 / 707 / 6,019 |
| Confirmation | 60 / 295 / 1,100 / 3,414 | 33 / 114 / 178 / 995 |
| Report to the leader | 39 / 120 / 612 / 1,557 | 67 / 114 / 481 / 1,533 |
| Commit | 34 / 76 / 162 / 547 | 16 / 54 / 202 / 431 |
| Until the client's read | 166 / 388 / 608 / 1,022 | 316 / 679 / 1,316 / 1,787 |

**Why the last were last.**

- **One machine is busy.** The agents' threads waited for a CPU three to five times as long as they ran, so they need less to do.
- **A fault.** Eleven of the slowest 1% were the same shards in both runs with failures, and began within 7 s of the broker's kill.
- **More work.** In the flood, the copy agents' busiest thread was `reports` (243 s), and the monitors' was gRPC (282 s, against 83 s with failures).
- **A slower machine.** One source machine lost 30% of its time in the flood, and about 5,500 view-shards were `UNKNOWN` from the repair until the load ended.

## After the first changes

`8c51d7ff` and then the release `04327ffc` ran each scenario once, on the same machines and with the same testbed. The coordinators lost 1 to 14% of their time in the first series.

| | `04327ffc` | `8c51d7ff` |
|---|---|---|
| **`skips-at-peak.yaml`** | Failed: 2,103 late gaps, 3,660 late closures, 1,215 `verified_too_high` | **Passed** |
| Fresh verdicts (%); longest time without one (s) | 81.0; 220 | 100.000; 0.6 |
| Skip under `max_applied`, p99 / max (s) | 62 / never | 47.4 / 48.9 |
| Damaged record, p50 / p99 (s) | 1.03 / 18.1 | 0.64 / 1.60 |
| 300,000 skips in a row (s) | Never all named | 4.1 |
| CPU seconds: source agents, copy agents, monitors; GB sent by copy agents | 790, 1,555, 783; 13.0 | 866, 1,274, 563; 2.5 |
| **`slow-agent.yaml`** | Failed: 47 late gaps, 334 `verified_too_high` | Failed only on the load's rate, 93,559 writes/s |
| Fresh verdicts (%); longest time without one (s) | 93.5; 174 | 99.93; 9.7 |
| Skip in the slow agent's hot shard, max (s) | 174 | 12.7 |
| **`slow-agents.yaml`** | Failed: 16 late gaps, 38 `verified_too_high` | Failed: 5 late gaps |
| Longest time without a fresh verdict (s), of which the fault lasts 60 | 105 | 82, in the hot shard |
| **`ledgerfield-failures.yaml`** | Failed: 25 late gaps, 4,392 `verified_too_high` | Failed on freshness |
| Fresh verdicts (%); longest time without one (s) | 99.00; 70 | 99.70; 47, after a source agent's restart |
| Damaged record without an outage, p50 / p99 (s) | 0.66 / 19.4 | 0.60 / 3.2 |
| CPU seconds | 1,473, 1,040, 319 | 1,629, 1,071, 312 |

The release's `verified_too_high` were not examined. The checker has since learnt the rule of [scale-r7-1](bugs/scale-r7-1.md), which that release breaks.

## After all changes

`76f5ba56` ran each scenario once on other machines. Those lost at most 9% of their time to their hosts, except the coordinators of the second and fourth run (52 and 44%), one broker's machine in the second (46%),
and single machines of the last (up to 38%). [The manual](../docs/performance.md#peak-load) has the outcomes and times.

| | Flood | One slow agent | All slow | With failures | `true-density.yaml` |
|---|---|---|---|---|---|
| CPU seconds: source agents, copy agents, monitors | 844, 1,176, 523 | 1,137, 1,159, 205 | 744, 797, 212 | 1,544, 856, 307 | 9,213, 7,049, 305 |
| Broker and source agent, %: computing, kernel, disk wait, idle | 36, 28, 0, 34 | 34, 21, 0, 41 | 32, 25, 0, 40 | 43, 25, 1, 31 | 22, 17, 1, 56 |
| Copy host | 35, 9, 0, 55 | 30, 7, 0, 63 | 28, 8, 0, 64 | 33, 9, 0, 56 | 40, 8, 1, 47 |
| Monitor | 18, 13, 0, 64 | 7, 5, 0, 88 | 10, 9, 0, 75 | 14, 7, 0, 79 | 8, 6, 0, 88 |

| Stage (ms): p50 / p90 / p99 / max | Limit, typical | Flood, lone faults | `true-density.yaml` |
|---|---|---|---|
| First read of a host's stores | 800 at real density | | 8,002 / 10,611 / 23,146 / 23,146 |
| Until the copy is read | 50 | 17 / 149 / 324 / 497 | 113 / 245 / 787 / 6,210 |
| First round | 105 | 197 / 310 / 454 / 485 | 171 / 273 / 949 / 2,793 |
| Confirmation | 4 | 52 / 132 / 179 / 316 | 54 / 144 / 208 / 2,110 |
| Report to the leader | 2 | 65 / 103 / 666 / 3,882 | 57 / 83 / 137 / 388 |
| Commit | 4 | 11 / 19 / 71 / 136 | 9 / 12 / 20 / 78 |
| Until the client's read | 65 to 100 | 153 / 342 / 501 / 628 | 52 / 138 / 211 / 365 |
| Total | 250 | 538 / 775 / 1,344 / 4,614 | 483 / 654 / 1,784 / 7,065 |

### What stands in the way

| Miss | Measurement |
|---|---|
| Lone faults in a flood, 2.4 s at p99 | The four slowest waited for the report to the leader: one at the leader's kill, and three 22 to 25 s later, soon after that monitor's return. The cause of the latter is not isolated |
| All agents slow | The hot shard had no fresh verdict for 79 s. Its catch-up has not been profiled ([overload-r9-1](bugs/overload-r9-1.md)) |
| A source agent's restart | Its broker's replicas are `rebuilding` for 20 s, while the source role restarts on the same cores ([scale-r7-2](bugs/scale-r7-2.md)) |
| Freshness at real density | 614 of the 842 counted samples were in the first 30 s of the load, and 228 were `scrub_overdue`. The two printed stretches were in views with flipped bits, for which RocksDB still scans the shard (1,261 CPU s) |
| The source agents' CPU time | 32 µs per write at real density, against 22 and 27 at `135288ad` with other sizes and machines. A third was in the kernel, and half in no thread that the summary lists. The [parallel scrub](kafka-log-connector.md#freshness-at-peak-load) of the brokers' logs is the first suspect; no run isolates it |

## One machine, alternating with the release

`ledgerfield-failures.yaml` ran on an otherwise idle machine of 32 vCPUs, with the testbed of `d23fb631`. **All six runs failed.** The first lost 155 s to its host, and the others 7 to 27 s.

| | `04327ffc` | `d23fb631` |
|---|---|---|
| `verified_too_high`; `wrong_lag` | 18,341, 5,455, 7,953; 8, 0, 0 | None |
| Fresh verdicts (%) | 84.7, 95.3, 92.0 | 89.6, 90.5, 91.9 |
| Thousands of samples over 5 s old | 894, 130, 481 | 824, 732, 811 |
| Thousands of samples `scrub_overdue` | 571, 319, 264 | 121, 135, 0 |
| Longest time without a fresh verdict (s) | 95, 46, 83 | 62, 58, 51 |
| Damaged record without an outage, p99 (s) | 8.0, 3.9, 6.0 | 5.5, 6.0, 6.2 |
| CPU seconds of the source agents | 1,269, 1,273, 1,288 | **1,422, 1,411, 1,385** |
| Of the copy agents; of the monitors | 959, 891, 923; 336, 305, 314 | 968, 969, 908; 304, 305, 292 |

**Freshness and the tail have not improved on one machine,** which the stores saturate. The auditor's CPU time rose by 6.7% at the median, and the source agents' by 11%; the limit was 5%.
No run isolates that rise, or separates the latest changes from the earlier fixes of wrong answers.

### The collector's threshold, and the scrub's buffers

On separate machines, the source agents' concurrent marking had grown from 83 to 141 CPU seconds: G1 marked every 3 s. The parallel scrub also allocated, zeroed and unmapped a buffer for each segment.
Agents now have the monitors' occupancy threshold, and file scrubs reuse their buffers. The same scenario ran alternately without and with both changes, on `d0b18054`. All six runs failed on freshness alone.

| | Without | With |
|---|---|---|
| CPU seconds of the source agents | 1,390, 1,403, 1,424 | 1,371, 1,352, 1,368 |
| Of the copy agents; of the monitors | 1,022, 1,021, 929; 331, 323, 296 | 971, 937, 951; 331, 311, 308 |
| Of the source agents' short-lived threads, which decode and scrub, including the initial load | 541, 520, 551 | 420, 467, 444 |
| Resident memory of a source agent (MB) | 4,006, 4,098, 4,084 | **4,810, 4,877, 4,696** |
| Fresh verdicts (%) | 73.8, 86.8, 90.1 | 82.8, 94.0, 89.8 |

The first run lost 391 s to its host. The third row is the buffers' own gain; the threshold's is not isolated, and it probably causes the fourth. Against the release's three runs above, which did not alternate with these,
the auditor now uses 4% more CPU time at the median, and the source agents 7%.

## The flood on one machine

`skips-at-peak.yaml` ran three times at `18db945d` on an otherwise idle machine of 32 vCPUs, without the release beside it. **All three failed.** The load's own latency shows that the stores were saturated.

| | First | Second | Third |
|---|---|---|---|
| Time lost to the host (s); the load's p99 (s) | 552; 19 | 804; 11 | 279; 9 |
| Fresh verdicts (%); longest time without one (s) | 99.61; 58 | 99.70; 149 | 99.98; 80 |
| Skip under `max_applied`, max (s) | 60.2 | 58.0 | 50.3 |
| Damaged record, p50 / p99 (s) | 1.4 / 7.4 | 1.6 / 14.3 | 1.1 / 3.4 |
| 300,000 skips in a row (s) | 37 | 109 | 22 |
| Late gaps; late closures | 0; 132 | 5,410; 83 | 0; 145 |

The first late gap and the first late closure of each run were in the hot shard with the 300,000 skips. The third run also [overstated one lag](bugs/flood-r10-1.md).

**A question for separate machines.** Is that shard slow only for lack of CPU time, or have the fixes since `76f5ba56`, which named those skips in 3.6 s, slowed it?

**For lack of CPU time.** One run of `3d0958bf` on 15 machines named them in 4.9 s, with no late gap, late closure or wrong verdict. It failed on freshness: 99.79%, mostly from 25,609 failed requests in the first 20 s,
and the hot shard had no fresh verdict for up to 14.7 s as the load began ([L39](bugs/L39.md)). Skips under `max_applied` took at most 50.1 s, and lone faults 0.86 / 2.99 s at p50 / p99.
The source agents, copy agents and monitors used 953, 1,075 and 563 CPU seconds, against 844, 1,176 and 523 on other machines. The [proof of a leader](kafka-leader-proof.md) is the first suspect for the rise.
One view-shard was `LAGGING` from 110 s to the end, which the checker accepted; it was not examined. The check took 14 minutes, against 6, at the end on one thread. The machines' samples were not evaluated.
