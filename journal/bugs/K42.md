# K42: on a starved machine, floods close late

- IDs: K42
- Status: open, seen again with the event loops
- Test: `floods.yaml` on one core; no expected failure, since it depends on CPU time

Found by a model-run `floods.yaml` on one core: 3,418 `finding_not_closed` and 24 `wrong_lag`.

It recurred at 13c9ece9, at a load average of 113 on 32 cores. There were 550 `finding_not_closed`: in the five that were
printed, records that were repaired at 6 to 13 s were listed at 25 to 28 s. There was no `wrong_lag`. Only 94.6% of the verdicts were
fresh. The others were all between 10 and 30 s: 1,358 over 5 s old, 167 `source_agent_behind` and 11 `evidence_expired`.

With the event loops, the whole testbed on one core of a quiet machine gave 719 `finding_not_closed`, 130,442 `gap_not_reported` and 70% fresh verdicts.
It gave no `wrong_lag`, no false finding and no false `CAUGHT_UP`. 
That is no regression. `499bfd9b` and the code of `c1787069` ran side by side, one run each, on one core each of a busy machine. The newer one had 117,619 `gap_not_reported`,
56% fresh verdicts and no wrong one. With `499bfd9b` all 160 view-shards were `UNKNOWN` in every sample from 58 s to 130 s, and the run was aborted before the checker because its faults did not end.

**Cause.** Not established. Rounds were late in the same seconds, and a finding closes only after a round has read its repair.
In another such run both took it: the two rounds that confirmed a shard's 5,000 gaps began 14 to 82 s before the confirmation, and a commit took 3 s.
Slow brokers also made both source agents refuse rounds, and each failover lists a flood again.

It recurred at a00de2a7, at a load average of about 120, with 15 `finding_not_closed`. In the five that were printed, the view-shard had no round for 7 to 10 s
after its last snapshot before the repair: that round took 3 to 5 s to reach a client, the next opened 4 to 5 s later, and took 2.5 to 3.8 s.
Two of those seconds are the interval of a confirmed flood, which counts from the end of its round. Counting it from the snapshot was tried in two pairs
of runs, side by side on four cores of a busy machine. All four failed:

| Load average | `finding_not_closed`, from the end / from the snapshot | `gap_not_reported` |
|---|---|---|
| Up to 186, with faults over 120 s late | 789 / 2,693 | 6,808 / 94,034 |
| 75 to 126, with 30 s of load | 1,054 / 711 | 0 / 0 |

It now counts from the snapshot (`RoundPacingTest.addsNoDelayAfterSlowRoundOfFlood`). By calculation, a repair then closes up to 2 s sooner when rounds are slow, which is the size of the narrow failures.
No run has shown that gain. Two further runs of the earlier code, at load averages above 200, failed widely. In a profile of one, the store loops had 22% of the copy agents' samples,
rounds had 12% of the source agents', and no other part stood out. So the delay saves little CPU time.

The understated lags were probably [L35](L35.md). A simulated [sweep of overloads](../takeover.md#overload-must-not-hide-a-finding) found one way in which a finding never opened or closed, which is fixed. The scenario was not run on one core again.

At 92541931, one model-run `floods.yaml` on four cores of a busy machine passed, with every verdict fresh. That says nothing about one core.
