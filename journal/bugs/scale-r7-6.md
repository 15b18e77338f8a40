# scale-r7-6: Under overload, a range finding may forget a key; this can also be an error of the checker

- IDs: scale-r7-6
- Severity: A
- Status: open, probably an error of the checker
- Test: RangeFindingTest shows that no key is lost in such a workload

Seen in model-run tests of 04327ffc.

- **scale-r7-6: `P4/finding_forgotten` in two held-back workloads,** 4 and 34 times, on saturated cores. In both, a `contiguous` copy skipped over 1,000 entries in a row while far behind.
  In the two gaps examined, a range finding covered the position, seconds later none did, and the key had a later write above the watermark. So it may never have been in that finding:
  `FindingRules.checkFinding` credits a range with more gaps than it counts. The record has ranges and no keys, so a lost key is not ruled out. Record the keys, and decide.
  Those runs also had 9 late findings, 318 late closures, and the stale replicas of scale-r7-2.

**Probably an error of the checker.** `RangeFindingTest` runs such a workload on the real gap table and monitor, and records the keys. No key leaves a finding
unrepaired. Yet each of three seeds has the symptom: above 1,024 findings, a range spans keys with a pending write, which wait for `gap_timeout`, and a
repair in the order of positions then shrinks it past them. With 1,200 skipped entries in one view-shard, or without that repair, the symptom did not show.

The two original runs have no keys, and were not repeated.

**A failed correction.** The checker stopped requiring a young gap inside such a range to stay listed. A model-run review rejected that: one uncounted key excused every
inner gap from P4, and all still counted as detected for P2. The rule is as before. A right correction excuses at most as many gaps as the range does not count, or records the keys.
