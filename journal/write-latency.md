# Measuring what auditing costs the source (P5)

**Problem.** The promise is under 5% at p99, and p99 drifts by far more than that on shared machines: in these
runs, the p99 of a 3 s window without auditing ranged from 24 ms to 103 ms.

**Method.** Blocks of three windows in random order (on, off, and off as a control), the ratio of each arm's p99
over all its writes, and a bootstrap over blocks. The statistic was fixed before the first run. Agents are stopped
with SIGSTOP, which needs no hook in the product. The testbed's usual `linger.ms` of 20 would have made up much
of the latency, so the experiment uses Kafka's default of 5.

**Runs.** All four are in `docs/performance.md`; none was dropped.

| Runs | Circumstances | Two agents per shard | One agent |
|---|---|---|---|
| 36 blocks | 540 other virtual machines were starting on the same farm | 1.055 (0.951 to 1.200) | 1.020 (0.975 to 1.059) |
| 63 blocks, started because the first were undecided | Other experiments, with up to 600 machines, ran at times | 0.987 (0.910 to 1.079) | 0.955 (0.915 to 0.993) |

The auditor was at work: 99.99% of the verdicts were other than `UNKNOWN` at the end of the on windows.

**Wrong guess.** We expected 75% more blocks to decide the case of two agents. One on window with a p99 of 207 ms
and the drift between windows kept the interval 17% wide. The one-agent interval excludes 1 from below, although
auditing cannot plausibly speed up writes; treat that run's pass with caution.

**Not done.** The Kafka reader was not changed, because no run shows a cost to remove. Its head requests and topic
descriptions, twice a second, remain the first suspects, and grow with the partition count, which was only 256
here. A decision needs quieter machines or a run of hours. PostgreSQL was not measured.

## Pooled runs

An earlier rule called for ten Kafka runs on two sets of machines. That series was interrupted, and its results were
not retained. Nor were those of a first attempt with PostgreSQL. The rule below replaces it and needs less machine time.

**Rule, fixed before the runs.**

- Kafka: one set of machines runs `scenarios/write-latency.yaml` four times, with the seeds 120 to 123 and 2, 1, 2 and 2
  agents per shard. A pilot of 10 blocks comes first, to check that no machine is saturated; it is reported, but not pooled.
- PostgreSQL: `scenarios/write-latency-postgresql.yaml` runs once with two agents and once with one.
- For each source and agent count, `testbed pool-latency` concatenates the blocks of all runs that finish, and computes
  the same ratio and bootstrap as for one run. The four earlier runs kept no histograms and are not pooled.
- If a run shows a breach, the series for that source stops. After a fix, a new series is announced here and pooled by itself.

One long Kafka run was no option: at 10,000 writes/s a broker's log fills its disk in under two hours.

### Every run

Intervals are for on against off. Steal time on single machines moved between 0 and 25% within minutes.

| Source | Run | Agents | Blocks | p99 on / off / control (ms) | Ratio (95% interval) |
|---|---|---|---|---|---|
| Kafka | Pilot; two machines with 7 to 8% steal time were then exchanged | 2 | 10 | 39.3 / 37.4 / 34.8 | 1.051 (0.861 to 1.823) |
| Kafka | Seed 120 | 2 | 63 | 75.6 / 71.3 / 71.7 | 1.060 (0.880 to 1.308) |
| PostgreSQL | Aborted after one block, because the 2-core load machine had 5 to 23% steal time | 2 | 1 | 63 / 183 / 65 | |
| PostgreSQL | 5,000 writes/s | 2 | 10 | 9,200 / 4,186 / 45.0 | 2.20 (0.01 to 311) |
