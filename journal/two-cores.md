# The scenarios on two cores

**Problem.** `floods.yaml` and `compaction.yaml` [failed on 2 cores](newcomer-check.md#the-scenarios), and the others passed
only after the agents had been given CPU priority. No limit, timing, workload or seed was changed here.

**Method.** Each run had 2 of the 32 vCPUs of a shared machine, under `taskset`. Their speed depends on the other 30 (load
average 35 to 120), so single runs compare only roughly. Profiles are from `perf record` on those cores.

## Where the time went

Unchanged, both scenarios passed their first run, at 95% utilization. `floods.yaml` failed both runs with a profiler
(1,552 and 19 findings closed late), in each listed case within 13 s after the leader's kill.

| Cost | Share of one core | Change |
|---|---|---|
| Kafka's cleaner zeroed a 32 MiB table per partition and pass (`compaction.yaml`) | 12% | The table is sized from the record count |
| Interpreted bytecode: a method that runs once per round needs 200 calls to be compiled | 20% | Thresholds at a tenth, so most compilation precedes the load; a larger code cache |
| Lists of 17,000 findings, requested 8 times a second: the checker's parsing | 11 to 17% | No record class, for which Jackson adapted a method handle per object (a quarter of that) |
| The same lists in the monitors, with pauses of 0.3 to 0.5 s in a small heap | 7 to 9%, and the collector | An initial heap of 384 MiB instead of 128 |
| `ss --processes` read every descriptor of the machine each 2 s | 4% | Each 10 s |
| The checker fetched each produced batch of a compacted log | 4%, and the brokers' part | Four polls a second |
| Injecting the floods; Lucene merges; the brokers' requests | 12%; 7%; 17% | None |

The late closing had another cause: **the agents' priority**. With niceness 6, the monitors also yielded to the runner that
was querying them. All nodes have equal priority again.

## Runs

Each cell is one run. CPU is that of all processes during the 70 s of load, of 140 s available.

| Version | `floods.yaml` | `compaction.yaml` |
|---|---|---|
| Before | Passed; faults up to 45 s late | Passed, 134 s; again with a profiler, 132 s |
| Only huge pages and larger initial heaps | Passed; 55 s late. Huge pages were dropped | |
| Only thresholds at a fifth, and the code cache | | Passed, 133 s. The auditor's part fell from 62 s to 53 s |
| Only the parser, `ss`, the cleaner and the log polls | **Failed**: 128 closed late; 57 s late | |
| All but the code cache | Passed; 20 s late | Aborted: Kafka refuses a table of exactly 1 MiB |
| All (kept) | Passed; 16 s late. Passed with a profiler; 34 s late | Passed, 109 s |

In `data-faults.yaml`, for which the priority had been introduced, the highest age in the first 20 s is now 2.1 s.

`floods.yaml` still saturates both cores, partly because its clients ask again as soon as they have a list: the monitors now
send 1,650 MB during the load, against 730 MB. Its `skip_entry` is late because it waits for the preceding fault.

One run of all of `ScenarioIT` at `60e3104` took 42 minutes, and 12 of its 13 tests passed. **`compaction.yaml` failed** with 98.25%
fresh verdicts: 105 were older than 5 s, all in the first 10 s. On the busier machine it needed 134 s of CPU time instead of 109 s.

## The margin

A competing process took 30% of each core from the end of start-up. **Both scenarios still fail then**, by less.

| Version | `floods.yaml` | `compaction.yaml` |
|---|---|---|
| Before | 89.6% fresh; 5,157 closed late; 3 gaps reported late | 85.7% fresh; 1 closed late |
| Kept | 99.93% fresh; 466 closed late | 99.63% fresh |
| Kept, with 64 findings per view-shard instead of 1,024 | 99.2% fresh; 24 closed late | |

The last row tested the guess that the number of findings was the remaining cause. The monitors sent 21 MB instead of
384 MB, but used the same CPU time, on a busier machine. It was not kept. The rest of the profile is flat.

## One core

On the gap table (`0746aff`), each of the eleven scenarios ran twice on half the cores that it needs: under `taskset -c 0` throughout,
and started on two cores but confined to one when the load began. A restart then takes 30 to 100 s.

| Result | Scenarios |
|---|---|
| At most freshness or the load's rate missed | `three-answers`, `network-faults`, `auditor-disks`, `source-failures`, `source-replicas` |
| Also late to name a gap or to close a finding | `data-faults`, `bit-flips`, `compaction` |
| **A wrong answer**, since fixed | `single-nodes` |
| Not checked: the testbed's own faults timed out in both runs | `node-faults`, `floods` |

Five further runs were aborted by the testbed. In `single-nodes`, the only monitor started on an empty disk while the copy agent was down. That
looks like a new cluster, so it said `copy_agent_unreachable` and listed no finding, where P4 demands `no_quorum`. It now names the
failed link only once the owner has answered and has no saved or confirmed gap. Three further runs had no such violation. The price is that a new
cluster whose copy agent is unreachable says `no_quorum`, with the cause in the detail.
