# Fresh verdicts at peak load

**Problem.** Up to `902f3b6`, every run of `ledgerfield.yaml` named all faults and failed one check: 99.9% of the verdicts
must be known and at most 5 s old. Three runs on a 32-vCPU machine gave 97.56%, 96.05% and 99.51%, and those on fifteen
machines are in [separate-machines.md](separate-machines.md).

| Samples that were not fresh, at `902f3b6` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Allowed (0.1%) | 10,100 | 10,300 | 10,300 |
| In the first 30 s of load | 246,489 | 255,125 | 10,622 |
| `no_quorum`, about 160 s into the load | 0 | 139,971 | 35,331 |

**Diagnosis.** The scenario saturates the machine, and the JIT compilers of its processes take about 8 cores more when the
load starts. Under that shortage, three things turned a delay into stale verdicts:

| Cause | Change |
|---|---|
| The shard with 30,000 writes/s saturated its one projection thread, and every shard's head was a separate handoff between threads | `9bb1b0b`: one shard's entries are projected on several threads and applied in order; heads travel with the batches; fetches of 16 MiB |
| G1 had grown the heaps to 105 GB in all (the runner: 21 GB, with 0.6 GB live), which left little for the page cache | `319edeb`: young generations of at most 256 MB, and huge pages |
| The checker read the stores while appliers still wrote, and reported `journal_contradicted` | `4d6660a`: the appliers stop first |

The changes were not timed one by one. Together they gave the [baseline](baseline.md): 98.02%, 99.97% and 99.99%.

**What remained at the baseline.** In its failed run, 118,986 samples were older than 5 s, most in the first 30 s, and
53,715 were `no_quorum`, about 170 s into the load. A Lucene merge of a million documents also stalled that store's read
for 1.5 to 4.5 s.

**Wrong guess.** We took the `no_quorum` periods for Raft snapshots, and moved those to a background thread (`1be2d44`).
They recurred after that, 40 to 50 s into a load, too early for a snapshot. A read also waited for the sync of an entry in flight, on the disk
that the brokers and copies saturate. A test reproduced the symptom in that way, and `d5ee9c8` [removed the wait](read-barrier.md#entries-in-flight).

## `bf063c9` against the baseline

`catchup testbed run` with `scenarios/ledgerfield.yaml`, shortened to half its duration and faults: 4,000 shards, 20,000
view-shards, 8M records, 100,000 writes/s for 90 s and 1,515 faults. Commit `bf063c9` and the
[baseline](baseline.md) ran alternately, three times each, alone on a 32-vCPU AMD EPYC virtual machine that also
ran the brokers, the copies and the checker. Every run named every fault, and gave no wrong verdict.

| | `bf063c9` | Baseline |
|---|---|---|
| Fresh verdicts (known, and at most 5 s old); the check needs 99.9% | 96.55, 99.71, 99.91 | 99.63, 95.21, 99.44 |
| Engine damage: p50 (s) | 2.6, 2.9, 2.9 | 2.7, 2.8, 2.8 |
| Engine damage: p99 | 5.6, 6.6, 5.2 | 4.9, 10.2, 5.7 |
| Skip, `contiguous`: p99 | 5.4, 6.9, 4.5 | 5.0, 6.6, 6.0 |
| Skip, `max_applied`: p99 | 50.1, 51.5, 49.6 | 49.4, 49.6, 50.5 |
| CPU seconds: all agents and monitors | 768, 788, 790 | 839, 856, 851 |
| Of that, source agents | 275, 298, 295 | 306, 311, 323 |
| Copy agents | 295, 305, 308 | 311, 316, 313 |
| Monitors | 197, 184, 187 | 222, 229, 215 |
| Peak RSS of a source agent (GB) | 5.4, 5.7, 5.8 | 6.9, 6.9, 6.8 |

**Five of the six runs fail the freshness check.** The load saturates the machine, and in the last four runs its host
also withheld 670 to 1,130 s of processor time. In one run of each commit, the monitors answered `no_quorum` for a few
seconds, 40 to 50 s into the load; that cause is not isolated. The baseline passed two of three runs at full length.

## Failures at peak load

| Commit | Scenario, machines | Writes/s | Fresh | Violations |
|---|---|---|---|---|
| `ab0cfbb` | `ledgerfield-failures.yaml`, one | 94,289 | 86.0% | 7 late gaps, 608 [wrong lags](kafka-log-connector.md#a-lag-that-was-wrong) |
| `b47b1d4` | The same, 15 | 93,743 | 99.982% | Only the load's rate |
| `5f2aa79` | The same, with four replica fetchers | 96,778 | 98.04% | Freshness |
| `48f99b9` | `peak-detection.yaml`, the same machines | 87,698 | 95.5% | Rate, freshness, [126 late flipped bits](rocksdb-change-feed.md#many-flipped-bits-in-one-store), and one finding that the checker misjudged |
| `bf063c9` | Both, on new machines with two fetchers | 100,000 | See `docs/performance.md` | Freshness in `peak-detection.yaml` |

On one machine the load used 30 of 32 cores, the median write took 5 s, and Kafka needed 40 s to move the dead broker's
partitions. On 15 machines, one replica fetcher per leader could not keep up after that failure. Four took the processor
time that the broker's agent needed, so the testbed uses two.

Two changes to the product came before the passing run. The copy agent hashed a source agent's whole configuration for
every round, which was over half of the thread that audits a broker's logs. And a slow read waited for the previous rounds,
so that both times added up in a verdict's age. Neither was timed alone, and the sets of machines differed in speed, so
the pass cannot be attributed to them.

**A second incomplete guess.** `d5ee9c8` stopped reads from waiting for a log entry's disk sync. One of three runs of `e402dbd`
still had 38,890 `no_quorum` samples, 40 to 50 s into the load; the baseline's two had 176,377 and 78,268.

The baseline's `verified_too_high` was `listing` shard 2189 at 39 s: `CAUGHT_UP` at 2140, where the truth was 2139. The run's
files were not kept, so it is not known whether the product or the checker erred, or whether a later commit fixed it.

## The gap table on 15 machines

`catchup testbed run scenarios/ledgerfield.yaml --hosts ... --host-index N`, at full length and with TLS, in a model-run review.
Set A has 8 cores for the coordinator and each broker, and 4 for the others. Set B has 8 for all, but lost up to 11% of its
processor time to its hosts, and was no faster. Both are AMD EPYC virtual machines, whose traffic passes through a tunnel on their own cores.
Every run named all 3,030 faults and gave no wrong verdict, and all but one reached 100,000 writes/s. Times are p50 / p99 / max in seconds.

| Set, commit | Fresh (99.9% passes) | Engine damage | Skip, `contiguous` | Skip, `max_applied` | CPU seconds: source agents, copy agents, monitors |
|---|---|---|---|---|---|
| A, `0746aff` | 99.223% | 3.3 / 8.6 / 11.8 | 3.3 / 8.2 / 19.0 | 47.5 / 52.0 / 55.0 | 807, 684, 721 |
| A, the release `6105ff6` | 99.716% | 2.8 / 6.6 / 8.8 | 2.8 / 6.3 / 8.6 | 47.7 / 51.6 / 53.8 | 710, 657, 573 |
| A, `719e616` and the [upgrade fixes](upgrade.md) | **99.928%** | 2.6 / 5.3 / 6.8 | 2.5 / 5.7 / 6.4 | 47.1 / 49.7 / 50.4 | 797, 704, 774 |
| B, `9e09ddf` | 99.844% | 3.0 / 6.4 / 7.8 | 3.0 / 6.2 / 8.9 | 47.2 / 49.9 / 51.4 | 860, 764, 786 |
| B, as the third, not waiting for second reads | 99.674% | 3.0 / 6.1 / 7.4 | 3.0 / 6.4 / 8.6 | 47.3 / 49.7 / 51.3 | 892, 762, 750 |
| B, `1d5ac66`, at only 92,516 writes/s | 92.204% | 5.0 / 13.2 / 20.8 | 5.0 / 13.3 / 29.8 | 48.7 / 55.0 / 61.0 | 765, 657, 746 |
| New machines sized like A, `2829574` | **99.996%** | 2.3 / 4.8 / 6.1 | 2.3 / 4.5 / 5.6 | 47.0 / 49.4 / 51.0 | 741, 664, 816 |

The first five runs of the gap table had no `no_quorum` sample, of 14.6 million each; the sixth's were not counted. **Only two of the six passed.** The verdicts that were not fresh were
nearly all known, but older than 5 s, in bursts of a few seconds. The cause is not isolated. On set A the new version
takes 14 to 17% more processor time than the release, and its ages have a longer tail: a p90 of 2.4 to 2.7 s against 2.1 to 2.4 s.

In the run of `1d5ac66` the brokers themselves fell behind (a write p99 of 38 s, against 2 s before on the same machines), and one gap was named after
61 s. The next run, with those commits and on new machines, passed, which points to the machines. An attempt before it filled a broker's 8 GB disk.

**Wrong guess.** A store's thread waits for the rounds of a second read, which can delay the next regular round of its other
shards. Without that wait the p90 stayed at 2.7 s, so the change was dropped.

`ledgerfield-failures.yaml` ran once on set A, with that change. It reached 98,062 writes/s, named all 3,030 faults with no wrong verdict, and
failed with 99.861% fresh verdicts. Seven of its 23 million samples were `no_quorum`, from the killed monitor as it returned.
Engine damage took 3.2 / 11.5 / 23.4 s, and skips 3.2 / 10.9 / 18.4 s and 47.6 / 62.0 / 66.6 s, outages included.

## With renewals and a following standby

One set of 15 machines with 76 cores, and no other runs. Every run named all 3,030 faults. Times are p50 / p99 / max in seconds.

| Scenario, commit | Outcome | Fresh | Engine damage | Skip, `max_applied` | CPU seconds: source agents, copy agents, monitors |
|---|---|---|---|---|---|
| `ledgerfield.yaml`, `4a9d79d1` | Passed | 99.969% | 1.9 / 4.0 / 5.9 | 46.7 / 48.3 / 49.9 | 631, 804, 474 |
| `ledgerfield-failures.yaml`, `4a9d79d1` | **Failed** | 99.899% | 3.2 / 12.9 / 23.8 | 47.5 / 62.0 / 67.4 | 1,353, 776, 581 |
| `ledgerfield.yaml`, `ff73bdc5` | Passed | 100.000% | 1.9 / 4.5 / 5.5 | 46.6 / 48.8 / 49.9 | 735, 728, 531 |

The total is that of the first release on other machines (1,940), far from the goal of a third. Samples of `no_quorum` were not counted.
In the failed run the brokers reached 92,320 writes/s at a write p99 of 37 s, and 20 verdicts had a wrong lag.

The ten small scenarios ran at `ff73bdc5` on one core each, with all of their processes:

| Outcome | Scenarios |
|---|---|
| Passed | `single-nodes`, `source-replicas`, `compaction`, `source-failures` |
| Missed only freshness or the write rate | `auditor-disks`, `data-faults`, `node-faults` |
| Also named gaps late | `network-faults` (3), `bit-flips` (4) |
| Also 3,418 `finding_not_closed` and 24 `wrong_lag` | `floods` (12,389 late) |
