# L30: With a history shorter than `gap_timeout`, a trailing worker's lag can become a finding

- IDs: L30
- Severity: B
- Status: open; two fixes have failed
- Test: expected to fail: HiddenVersionTest.neverConfirmsARarelyWrittenKeyWhoseWorkerTrailsBehindTheHistory

Listed by a model-run review of 04327ffc.

- **Trigger:** The history is shorter than `gap_timeout`, a worker trails it, and a key is written every 9 to 45 s
- **What happens:** Lag times out as a finding
- **Promise:** P2
- **Evidence:** `journal/hidden-versions.md`

The test confirms such a key for intervals of 10, 25 and 40 s. Two changes of `GapRule.ageGap` were tried, for content that no known version explains while the history's floor is above the settled watermark:

| Rule | Outcome |
|---|---|
| Restart the age, unless the history has a hole in this round | All three intervals pass. Simulation seed 822 fails `P2_GAP_IS_REPORTED_IN_TIME` |
| The same, only if the former content was unexplained too | Intervals up to 20 s pass. The same seed fails |

The trailing key and a stuck one that is overwritten with wrong content give the same observations, so one of the two answers is wrong unless the key is `UNKNOWN`. That needs a decision: the fourth exception does not
list a history that `history_max_size` has cut below `gap_timeout`, and the checker excuses no delay for it.
