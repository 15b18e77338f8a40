# K67: auditing raises the source's write latency by more than 5%

- IDs: K67, K68, K69
- Status: open, partly fixed; no run is within the limit yet
- Test: none in CI, which cannot time writes; `catchup testbed latency` shows it on an idle machine

PostgreSQL's primary is over the limit: about 8% at the head, and 27% in a catch-up ([designs and the fix](../postgresql-backlog.md)). Kafka, and PostgreSQL through a standby, are undecided.
MySQL's runs show nothing yet. The rest of this file is the first investigation.

Found by model-run measurements ([every earlier run](../write-latency.md)): PostgreSQL's p99 rose by 27%, and Kafka's by 7%, or by 35% in a first start.

**Method, fixed before the runs.** An idle 32-core machine alternated 73584b5f and a later commit, three runs each. The scenarios, windows,
controls and statistic are those of `catchup testbed latency`, but the runs are shorter than its minimum, and their blocks are concatenated.
No run was dropped or repeated. Figures are the change of p99 in percent, with 95% intervals.

## PostgreSQL, steady state

The p99 without auditing is about 1.4 ms. The later commit is main with a switch that selects a variant of the scrub for each window.

| Commit, arm | Run 1 | Run 2 | Run 3 | All |
|---|---|---|---|---|
| 73584b5f, blocks | 9 | 9 | 9 | 27 |
| Control | -6.9 (-79 to 367) | 0.5 (-3.1 to 5.7) | -4.1 (-7.9 to 0.9) | -3.0 (-10.8 to 1.9) |
| Positive control | 2.4 (-93 to 1,306) | 12.1 (8.0 to 22.1) | 10.5 (5.4 to 13.9) | 11.7 (-41 to 104) |
| Default | -0.9 (-84 to 418) | 26.6 (15.1 to 37.6) | 50 (8.2 to 165) | 26.1 (-1.0 to 87) |
| Later commit, blocks | 9 | 8 | 9 | 26 |
| Control | -56 (-88 to 63) | 10.7 (1.2 to 82) | -1.5 (-5.4 to 2.3) | 1.4 (-20.2 to 8.2) |
| Positive control | 26.5 (-57 to 235) | 11.3 (4.1 to 22.1) | 12.0 (5.2 to 18.6) | 15.6 (9.9 to 21.1) |
| Default | -29 (-83 to 29) | 12.7 (9.0 to 23.3) | 17.2 (9.7 to 29.3) | 15.4 (7.6 to 22.0) |
| No scrub | -27 (-88 to 352) | 4.9 (-2.1 to 10.5) | 8.3 (-0.9 to 17.4) | 6.2 (-17.6 to 14.4) |
| No scrub, one of the two WAL senders stopped | -50 (-87 to 101) | 8.6 (0.6 to 14.8) | 5.0 (-3.3 to 11.7) | 5.6 (-16.1 to 11.0) |
| Scrub fetches of 16 KiB, not 128 | -47 (-87 to 135) | 19.0 (11.4 to 24.0) | 7.0 (-1.7 to 18.3) | 12.7 (-14.7 to 19.3) |
| The same, at most one per millisecond | -29 (-83 to 25) | 12.9 (6.3 to 19.0) | 2.9 (-1.4 to 11.0) | 8.8 (3.5 to 13.9) |

**No run passed the control, so these figures only indicate.** In both first runs, many windows of every arm had a p99 of 20 to 60 ms.
Steal time was 15 s in the first run of 73584b5f, and at most 3 s in the others.

**Cause.** The scrub is probably the larger part: against the default window of the same block, no scrub gives -9.0 (-13.2 to -2.4).
It spends its budget in bursts of about 32 MiB at full speed. The feed and the status queries together leave about 6%.

The method probably overstates the scrub. A stopped agent's budget recovers, so an agent that resumes for about 4.3 s read 71 MiB,
twice the budget: one burst at once, and by calculation the next inside the window. That may explain part of the rise from
the 9.1% of 6105ff6, which another harness measured. Whether the rest is a regression is not settled.

**Fix.** None. Against the default window, small fetches give -4.2 (-10.4 to 2.3), and paced ones -6.4 (-11.4 to -0.9).
Pacing was not adopted: its windows read 770 MiB against 1,854, which may be the whole gain. That is 7 MiB/s, below the budget
even on loopback, so a pass would cover fewer rows within P2's 60 s. It also stays above 5%.

**Not done.** The status queries alone, TOAST lookups (the load has none), a first start, paced decoding, and copies (K69).

**Cost.** None.
