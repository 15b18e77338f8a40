# Measuring what auditing costs the source (P5)

**Problem.** The promise is under 5% at p99, and p99 drifts by far more than that on shared machines: in these
runs, the p99 of a 3 s window without auditing ranged from 24 ms to 103 ms.

**Method.** Blocks of three windows in random order (on, off, and off as a control), the ratio of each arm's p99
over all its writes, and a bootstrap over blocks. The statistic was fixed before the first run. Agents are stopped
with SIGSTOP, which needs no hook in the product. The testbed's usual `linger.ms` of 20 would have made up much
of the latency, so the experiment uses Kafka's default of 5.

**First runs.** None was dropped.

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
here. A decision needs quieter machines or a run of hours.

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
| Kafka | Seed 121 | 1 | 63 | 50.8 / 42.5 / 47.0 | 1.194 (1.010 to 1.380) |
| Kafka | Seed 122 | 2 | 63 | 42.7 / 42.4 / 44.4 | 1.008 (0.957 to 1.061) |
| Kafka | Seed 123 | 2 | 63 | 48.1 / 47.2 / 47.9 | 1.020 (0.989 to 1.051) |
| Kafka | Seeds 120, 122 and 123, pooled | 2 | 189 | 59.8 / 57.4 / 58.6 | 1.041 (0.937 to 1.156) |
| PostgreSQL | Aborted after one block, because the 2-core load machine had 5 to 23% steal time | 2 | 1 | 63 / 183 / 65 | |
| PostgreSQL | 5,000 writes/s | 2 | 10 | 9,200 / 4,186 / 45.0 | 2.20 (0.01 to 311) |
| PostgreSQL | 5,000 writes/s, small fetches | 2 | 10 | 6,279 / 5,304 / 2,111 | 1.18 (0.42 to 3.65) |
| PostgreSQL | 2,000 writes/s, small fetches | 2 | 10 | 10.2 / 11.1 / 11.2 | 0.914 (0.798 to 1.070) |
| PostgreSQL | 2,000 writes/s, small fetches | 1 | 10 | 14.9 / 8.0 / 8.0 | 1.855 (1.025 to 2.463) |

**Wrong guess.** We expected pooling to narrow the interval. It is wider than those of two of its three runs, because the
slowest minutes of the noisiest run supply most of the pooled p99. The statistic was kept all the same. A further series needs
machines without steal time, not more runs. Three times the slowest window of a run was an on window with a p99 near 200 ms, TCP's
minimum retransmission timeout (207, 160 and 229 ms); the cause was not found, and the last three runs had no such window.

### PostgreSQL: two causes

The first complete run was formally undecided, but two on windows had a p99 of 1.3 s and 9.3 s, and the backlog of the
second spilled into an off window. Most other on windows were slower than their neighbours, so we treated it as a breach.
`pgbench` and `psql` then imitated each part of an agent, on the same machines and without the product.

| Two clients, in 12 interleaved windows of 3 s each, under 2,500 writes/s | p50 (ms) | Median of the windows' p99 (ms) |
|---|---|---|
| Nothing | 3.08 | 7.1 |
| Logical decoding | 3.54 | 8.0 |
| One open snapshot, without reads | 3.32 | 7.5 |
| The scrub as it was: steps of 32 MiB, fetches of 8,192 rows | 3.69 | 9.8 |
| Steps of 4 MiB, twice a second, fetches of 8,192 rows | 3.34 | 8.5 |
| Steps of 32 MiB, fetches of 400 rows | 3.32 | 7.0 |

1. **The scrub's fetches.** Small fetches removed the scrub's effect, probably because replies to writers no longer queue
   behind megabytes. The source's scrub now fetches 128 KiB at a time, in transactions of 2 MiB, and starts no new one after 250 ms of a read.
   The price is a slower pass: 17 s for 240 MB at a round trip of 2 ms, where the old pace allowed 4 s. The gain rests on the table above
   alone; no run of the product compares the two fetch sizes on a primary with headroom.
2. **The snapshot at an agent's start.** Under 5,000 writes/s, an idle snapshot that stayed open for 12 s raised the mean
   latency from 4 ms to 84 ms, 6.8 s and 263 ms in three tries. The hottest row gets about 350 updates/s, and an open snapshot
   keeps PostgreSQL from pruning its versions. The experiment starts the agents before every on window, so it meets this ten times.
   It was fixed after these runs, by [a snapshot in short transactions](postgresql-snapshot.md).

**New rule for PostgreSQL, fixed before the runs.** With the smaller fetches, three runs, each reported by itself: two agents and
one agent at 5,000 writes/s, and two agents at 2,000 writes/s. The last is added because 5,000 writes/s take half of the primary's
CPU on these machines even without auditing, which is less headroom than the scenario assumes.

**Amendment, after the first of the three.** That run overloaded the primary in all three arms, also in off windows that
followed no on window, so 5,000 writes/s measure nothing on these machines. The run with one agent uses 2,000 writes/s too.
The scenario now has that rate.

**Open.** In the run with one agent, the median window p99 was 9.1 ms on against 7.7 ms off, and p50 rose by 10%. Logical decoding
alone raised both by a similar amount in the table above, with two clients, so the WAL sender is the next suspect.

### PostgreSQL: where the primary's CPU goes

One source agent, under the load of `benchmarks/postgresql/start_latency.py` with 7% of the updates on one row. The figures are from
`/proc`, over one scrub period of 40 s, in three runs.

| Server process | CPU seconds | Voluntary context switches |
|---|---|---|
| WAL sender | 6.0 to 6.4 | 116,000 to 123,000 |
| Scrub | 2.1 to 2.2 | Not counted |
| Status and catalog queries | 0.12 to 0.13 | 340 to 360 |
| In later runs without an agent: `psql` calling `pg_logical_slot_get_binary_changes` twice a second | 2.6 to 3.6 | 82 to 83 |

The queries are not worth cutting, and none of them writes or flushes WAL. The sender wakes for most commits.

**Wrong guess.** We had rejected polling because each call decodes again from `restart_lsn`, yet it took about half the sender's CPU here.
It is still not built. One long write transaction pins `restart_lsn`, and each call would then decode all WAL since, while holding a
snapshot. Polling would need to fall back to streaming on the same slot. Its effect on latency was not measured.

## One quiet machine, and paced bulk reads

**Problem.** A prototype harness on one dedicated machine decided what the runs above could not. At commit 6105ff6, two agents raised
PostgreSQL's p99 by 9.1% (6.4 to 11.4), and Kafka's by 5.3% (3.2 to 7.5). While an agent started, the rises were 57% (44 to 90) at
about 80 MB/s and 30% (11 to 51) at 360 MB/s. An imitated scan at 8 MB/s cost PostgreSQL 2.8% (0.3 to 6.8), hence the default budget
of 8 MiB/s per server. For Kafka that default was extrapolated, not measured.

### Pacing

| Choice | Why | Rejected, without a measurement |
|---|---|---|
| Kafka charges only the backlog: offsets older than two minutes when a head first shows them | A follower is never slowed, and a rebuild gains on the head at any write rate | A limit on all bytes never catches up above the budget. A fixed end offset makes the writes during a rebuild one unpaced burst |
| Each agent has an equal, static part of a broker's budget | No coordination | Electing one agent per shard to rebuild. A single agent that rebuilds now leaves the others' parts unused |
| An advisory lock admits one PostgreSQL snapshot; the next agent then takes the peer transfer | One scan with the whole budget. A waiting agent has no slot | Two scans at half the rate take each other's blocks, because sequential scans share a start point |
| Scrubs take turns, and no longer start anyway after 30 s | Paced passes are long, and would always overlap | |
| A snapshot runs unpaced while the fraction read is below the fraction of half the WAL limit that its slot retains | Otherwise a large table loses its slot in every attempt | Streaming the feed during the scan needs another merge |

The first version took an unlimited `max_slot_wal_keep_size` (-1) for the limit, so the last rule never applied; its test found that.
A paced sequential scan reads about 2.4 MiB per transaction instead of 32, and each transaction evicts a new ring buffer. By estimate,
a snapshot thus evicts a tenth of the table's size from `shared_buffers`. The scrub keeps its long steps, and pauses between them.
The price is time: about 2 minutes per GiB until the first verdict, and a source's scrub covers about 300,000 rows in 60 s, not 1M.

### Every run of the new `testbed latency`

The statistic and the rule for the controls were committed first: see `docs/development/testbed.md`. One run per source was planned, and
there were no others, except rehearsals at a low rate on an overloaded machine. Figures are the change of p99 in percent.

| Source | Blocks, steady and start | Steal time | Control | Positive control | Steady | Start | Outcome |
|---|---|---|---|---|---|---|---|
| PostgreSQL, commit 3f4d31b8, 540 s | 26, 18 | 78 s | 13.1 (-24.0 to 60.0) | 24.9 (-57.0 to 253.5) | 27.9 (-23.3 to 125.6) | 128.7 (40.1 to 325.9) | `OVER_LIMIT` |
| Kafka, commit 395bca05, shortened beforehand to 420 s | 20, 14 | 2.7 s | -1.1 (-2.5 to 0.9) | 4.5 (3.1 to 6.3) | 4.2 (1.0 to 7.9) | 9.2 (5.7 to 13.6) | `OVER_LIMIT` |

**PostgreSQL's run failed both controls.** The p99 of its off windows ranged from 1.2 to 83 ms. Steal time is the likely cause, but
the load generator was not ruled out. The run also had a defect, since fixed: the runner pinned itself before it sized the nodes, so
the auditor's JVMs had the options of a small machine. Its start figure is a reason to measure again, not a size.

**Wrong guess.** We expected the budget to bring a Kafka start under 5%. It cost 9%, against the prototype's 30% under a different
load and with one starting agent. The steady state alone takes 4%. The next suspect is the fetch size: a paced reader still fetches
16 MiB at once, and then pauses. The auditor was at work: 99.99% of verdicts were known, 162 view-shards were `MISSING`, and 13 of 14
start windows ended in a paced read.

**Not done.** Reading a standby, one WAL sender for both agents, Kafka's other read paths, and the cost to copies. The testbed's
arrivals are evenly spaced, and its start windows cover only seconds 2 to 4.5 after the agents are ready.

## Reading a standby, and smaller fetches

**A standby (`standby_url`).** The session on the standby is the one that a copy's reader already uses. Each read first takes the
primary's flush position, system ID and timeline, and states a head only once the standby has replayed that position.

| Case | Choice |
|---|---|
| The standby is over half a second behind, or the primary does not answer | `UNKNOWN`. The feed and its slot continue, so the history is kept |
| The primary's flush ends inside a record, which no standby can replay | The head counts as replayed if the primary's snapshot is that of the last replayed head |
| The timelines differ | The session ends, and the next one starts a new history |
| Choosing a standby from the hosts of `url` by default | Rejected: a standby is often a copy, and its damage would become the source's truth |

**Smaller Kafka fetches.** A paced reader fetched up to 16 MiB from all backlogs of a broker, and then paused for seconds. A fetch
now has 1 MiB per partition, and at the default budget about one backlog per broker. A partition whose new writes accumulate
is read regardless, since those are not paced.

**Paced decoding on a primary** was not built or measured. Consuming changes by SQL confirms them, so a durable slot could no
longer wait for the agent's checkpoint, and peeking sends everything since that checkpoint again. A full socket buffer does
not help either, as far as we know the server: a sender that waits for its socket still wakes for each flush.

**Rule for the runs, fixed before them.** The statistic and the controls stay as in `docs/development/testbed.md`. There is one run
each of Kafka, PostgreSQL and PostgreSQL through a standby, on one quiet machine. The committed scenarios are shortened to fit the
available time: 540 s, 400 s and 480 s. None is repeated or dropped.

**Every run.** The build was commit 3f512bc4 with the first version of the following standby agent, which only Kafka uses.

| Source | Blocks, steady and start | Steal time | Control | Positive control | Steady | Start | Outcome |
|---|---|---|---|---|---|---|---|
| Kafka | 26, 18 | 675 s | 0.2 (-1.5 to 1.8) | 3.1 (-0.2 to 5.4) | 7.0 (2.9 to 11.5) | 34.7 (16.2 to 64.4) | `OVER_LIMIT` |
| PostgreSQL through a standby | 23, 17 | 6 s | 2.7 (-0.5 to 5.2) | 17.2 (13.4 to 21.4) | 3.9 (-0.2 to 8.3) | -0.7 (-4.4 to 4.7) | `UNDECIDED` |
| PostgreSQL | 18, 15 | 2 s | -3.3 (-5.5 to -1.0) | 12.1 (6.4 to 18.9) | 27.3 (18.1 to 38.1) | 5.4 (-0.2 to 11.4) | `OVER_LIMIT` |

- **No run passed both controls.** Kafka's positive control includes 0, and both PostgreSQL controls exceed 3%.
- **Wrong guess.** We expected smaller fetches and one reader to lower Kafka's figures; both are higher than before. The steal time
  was 13% of that run's CPU time, so the run shows neither a gain nor a regression. The first eight start windows had a p99 of
  23 to 40 ms, and the last ten of 16 to 20 ms. The smaller fetches stay because they bound each response; their gain is unproven.
- **A standby removes most of PostgreSQL's steady cost**: about 0.05 ms instead of 0.4 ms on a p99 of 1.4 ms. The testbed logged the
  primary's running transactions twice a second in all arms, without which a slot on a standby takes 15 s or more to start.
- The verdict was known at the end of all of Kafka's steady windows, but of only 74% (standby) and 83% of PostgreSQL's. That was not
  analyzed. 16, 17 and 15 start windows ended in a paced read.

**Not done.** One WAL sender for both agents, paced decoding, Kafka's other read paths, the cost to copies, and the detection time
with `standby_url`. The agents' own CPU use may reach the source through shared cores of the host; no arm separates that.

## Warm readers in short windows

**Problem.** A run had about 25 pairs of windows, so its control failed by chance, and stopped or restarted JVMs distorted the windows.

**Method.** See `docs/development/testbed.md`. The limit, the controls and the paired statistic are unchanged. A plugin switches the readers of running source agents. While they are
off it repeats their last heads, so the standby keeps following. Resuming at the head was rejected: it needs a switch inside each connector, and the scrub would find the skipped
writes. The readers read their backlog instead, which also measures a catch-up. A model-run review by a model that had not written the method found it sound, with one hole: nothing
showed that heads and the scrub were read at their real rates. A run now reports both, and cannot pass with fewer than four heads per second.

**Every run.** An idle 32-vCPU AMD EPYC virtual machine, with steal time of at most 0.01%, but 1.2% in the last run. Figures are the paired change of p99 in percent, and then the pooled one.

| Run | Blocks; off p99 | Control | Positive control | Steady | Start | Catch-up | Outcome |
|---|---|---|---|---|---|---|---|
| PostgreSQL, 330 s | 17; 1.13 ms | -1.1 (-5.3 to 1.2); -4.6 | 15.7 (9.0 to 24.3); 15.4 | 6.2 (4.1 to 8.4); 5.4 | 6.2 (0.5 to 8.7); 2.2 | 152 (125 to 173); 146 | `UNDECIDED` |
| Kafka, 420 s | 33; 9.1 ms | 0.8 (-2.4 to 3.6); -0.5 | 6.5 (1.3 to 13.0); 6.6 | 2.5 (-0.9 to 5.2); 2.3 | 1.5 (-1.6 to 4.2); 1.8 | Under a window | `UNDECIDED` |
| Kafka, 800 s, a later commit | 67; 9.5 ms | 0.4 (-1.4 to 2.2); 0.5 | 5.4 (0.8 to 11.1); 6.4 | 2.6 (0.1 to 5.3); 2.9 | 0.2 (-1.9 to 2.5); 1.0 | 15 in one window | `UNDECIDED` |
| PostgreSQL, 30,000 writes/s, 300 s | 12; 1.8 ms | 3.6 (-11 to 37); 8.6 | 56 (36 to 686); 216 | 14 (-3.2 to 49); 42 | 8.3 (0.3 to 22); 13 | 6.1 (-21 to 33); 33 | `UNDECIDED` |

**Wrong guess.** We expected PostgreSQL at about 3%, like the imitated reader. The cost is about the same, 0.07 against 0.06 ms, but the prototype's commits were slower: its flush slept for
0.5 ms, so a commit often waited for two, and its p99 was 1.8 ms. The spinning load also took 0.3 ms off this testbed's p99. A snapshot's 128 queries per second add nothing visible, so the cost
is that of the one WAL sender, which each flush wakes together with the writers.

**Rule for the further runs, fixed before them.** The default commit stays. One run each: Kafka for 760 s, PostgreSQL for 660 s with `--commit-micros 1200`, which gives about the prototype's p99, and PostgreSQL at
30,000 writes/s for 240 s. The second is a different case, not a repetition of the first.

**Amendment, before those runs.** There was time for two: Kafka for 800 s, and 30,000 writes/s for 300 s. The slower commit has not been run.

**Result.** Kafka's long run passed both controls, and its start is within the limit, but its steady interval ends at 5.3%. It was not repeated. The scenario's full 1,200 s would narrow
that interval by about a fifth. In both Kafka runs a standby twice resumed its own reader, because its peer was not at the head of one shard; that added up to 1% to the entries read.

At 30,000 writes/s, over a tenth of the windows had a p99 above 0.39 s, off windows too, so the run measures nothing. The steal time rose after the probe had passed. The reader kept up, with
29,400 entries and ten heads per second.

## Rounds, damage, MySQL and the catch-up

**Method.** The statistic, the controls and the limit are unchanged. See `docs/development/testbed.md` for the rest.

| Change | Why | Rejected |
|---|---|---|
| A copy agent audits a mirror of what the readers deliver, which loses one cold record per second. A monitor runs too | Rounds and findings read the source | A real replica runs ahead of a reader that is switched off, and would be judged by its repeated heads. So the runs omit a replica's own load, and a copy agent's reads of the source for its watermark |
| The first one or two seconds of each catch-up count for the outcome, from before the switch | A catch-up of under a second had no window, and its first burst came before the window | Measuring all of a paced catch-up leaves time for few blocks. The rest is read unpaced, and is not measured |
| MySQL's dump threads are off once their sockets are full | No signal stops one thread | |

**Every run.** Model-run, 240 s each, on 32-vCPU AMD EPYC virtual machines. Two database runs shared each machine, on separate CPUs. Steal time was at most 0.05%.
Three further runs refused to start, with 31% (Kafka), and 4 to 6% (a standby, and MySQL with one agent). Figures are the paired change of p99 in percent.

| Run | Blocks; off p99 | Control | Positive control | Steady | Start | Catch-up | Outcome |
|---|---|---|---|---|---|---|---|
| PostgreSQL, before [the change](postgresql-backlog.md) | 11; 1.08 ms | 1.3 (0.2 to 2.7) | 19 (12 to 23) | 7.6 (5.3 to 10.2) | 10.4 (6.8 to 16.4) | 80 (53 to 116) | `OVER_LIMIT` |
| PostgreSQL, buffer of at least 8 KiB, as adopted | 10; 1.07 ms | 0.8 (-0.4 to 2.6) | 26 (17 to 38) | 9.1 (4.6 to 13.7) | 11.1 (8.5 to 14.5) | 27 (15 to 36) | `OVER_LIMIT` |
| PostgreSQL, at least 2 KiB | 10; 1.10 ms | 0.6 (-2.2 to 3.3) | 22 (5 to 35) | 9.5 (0.6 to 13.0) | 9.4 (5.7 to 12.8) | 26 (18 to 35) | `OVER_LIMIT` |
| The same again | 10; 1.10 ms | 1.2 (-1.3 to 6.2) | 17 (8 to 30) | 6.7 (3.6 to 11.9) | 7.6 (4.8 to 9.9) | 30 (20 to 36) | `OVER_LIMIT` |
| PostgreSQL through a standby | 9; 1.14 ms | -1.6 (-7.8 to 0.1) | -3.3 (-18 to 11) | -0.5 (-2.9 to 1.7) | -5.2 (-16.6 to 1.0) | -0.4 (-2.7 to 1.0) | `UNDECIDED` |
| The same again | 8; 1.15 ms | 0.7 (-7.6 to 4.6) | 8.4 (-2.2 to 23) | 4.4 (-1.6 to 6.9) | 1.1 (-4.6 to 6.1) | 1.3 (-1.8 to 3.9) | `UNDECIDED` |
| Both standby runs, pooled | 17 | -0.3 (-5.4 to 1.8) | 2.9 (-8.7 to 15) | 1.6 (-1.0 to 4.0) | -1.4 (-9.0 to 2.4) | 0.2 (-1.6 to 1.8) | |
| Kafka | 15; 9.7 ms | 0.6 (-4.2 to 6.2) | 9.2 (1.5 to 20) | 3.2 (-1.0 to 7.7) | 2.0 (-1.8 to 7.0) | 7.0 (2.3 to 14.2) | `UNDECIDED` |
| MySQL, 10,000 writes/s, before | 11; 124 ms | 12 (-31 to 63) | -7.6 (-29 to 9) | 17 (-57 to 67) | 9.7 (-7 to 46) | 38 (6 to 104) | `OVER_LIMIT` |
| The same, after, with one agent | 11; 131 ms | -30 (-66 to 24) | -0.3 (-84 to 332) | -8.6 (-38 to 28) | 34 (9 to 81) | -22 (-61 to 57) | `OVER_LIMIT` |
| MySQL, 4,000 writes/s, before | 11; 2.9 ms | 40 (-75 to 333) | -59 (-90 to 2) | -4.6 (-81 to 420) | 14 (-35 to 120) | 44 (-66 to 221) | `UNDECIDED` |
| The same, after | 11; 2.8 ms | -36 (-81 to 252) | -74 (-97 to 524) | 47 (-21 to 390) | 51 (-66 to 470) | 76 (-63 to 778) | `UNDECIDED` |
| MySQL with deferred page writes, before | 11; 2.8 ms | -41 (-73 to 22) | 7.3 (-40 to 11) | -9.7 (-56 to 65) | 25 (-20 to 135) | 4.6 (-44 to 281) | `UNDECIDED` |
| The same, after | 11; 2.9 ms | -27 (-76 to 151) | -29 (-88 to 242) | -34 (-72 to 94) | 7.1 (-78 to 577) | 34 (-44 to 178) | `UNDECIDED` |
| The same, with one agent | 11; 3.2 ms | -52 (-76 to 3) | -60 (-89 to 57) | -33 (-72 to 45) | -51 (-80 to 23) | 2.8 (-52 to 161) | `UNDECIDED` |

**MySQL's runs measure nothing yet.** At 10,000 writes/s the server was overloaded. At 4,000, a third to a half of the off windows have a p99 of 90 to 103 ms, and nearly all others of 3 ms:
the writes stall for about 100 ms every two or three seconds, also while no reader runs. The cause was not found. **Wrong guess:** page flushes and the extension of files; the stalls stayed without them.
A run of 30 s with 50,000 rows, not 200,000, and without pinning had no write over 18 ms.

"After" has pages of 16 KiB, not 256, ten heads a second, not twenty, and lookups that keep the schema. A page took the server 2.2 ms on average, and a schema about 5 ms.
Their gain in p99 is unproven. The fewer heads cost 25 ms of detection on average. The small pages were taken back, since a copy's scrub shares them and would cover less within its period.
Both agents still stream the binlog, and read a backlog unpaced.

**Kafka** was not changed. A backlog of up to 10 s comes in one fetch per broker, which is the first suspect for its catch-up. A decision needs the scenario's full 20 minutes.
