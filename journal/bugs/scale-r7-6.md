# scale-r7-6: The testbed's checker accused a range finding of forgetting keys that it had only spanned

- IDs: scale-r7-6
- Severity: E
- Status: fixed
- Test: FindingRulesTest.excusesNoMoreGapsThanARangeDoesNotCount; RangeFindingTest shows that the product loses no key
- Cases: none

Model-run tests of 04327ffc had `P4/finding_forgotten` in two workloads, 4 and 34 times. In both, a `contiguous` copy skipped over 1,000 entries in a row while far behind.
Their record had ranges and no keys, so a lost key was not ruled out, and the bug had severity A. Those two runs were not repeated.

**The keys.** This scenario shows the symptom on the real programs, in two of two runs (87 and 120 violations):

```yaml
seed: 76
duration: 80s
topology: {shards: 1, source_nodes: 1, copy_hosts: 1, monitors: 1}
workload: {initial_records: 20000, writes_per_second: 1000, mix: {insert: 0.05, update: 0.9, delete: 0.05}}
faults:
  - {at: 2s, kind: delay_apply, view: replica-a, shard: 0, delay: 20s}
  - {at: 25s, kind: skip_entry, view: replica-a, shard: 0, count: 8000}
  - {at: 40s, kind: repair, view: replica-a, shard: 0, count: 400, repeat: {every: 2s, times: 15}}
```

In the second run, a script read `/api/v1/findings/export` about three times per second, 273 times in all, and compared the keys with the checker's gaps.

| Keys | Count |
|---|---|
| With a gap | 6,376 gaps |
| In a finding at some time | 1,405 |
| Of those, left it before their repair | 0 |
| Named by the 120 violations | 59 |
| Of those, in a finding at some time | 0 |

**Cause.** Above 1,024 findings, new gaps join one range. It spans keys with a pending write, which wait for `gap_timeout`, and a repair in the order of positions shrinks it past them.
The checker took every spanned gap for reported.

**A failed correction.** The checker first stopped requiring any young inner gap to stay listed. A model-run review rejected that: one uncounted key excused every
inner gap from P4, and all still counted as detected for P2.

**Fix.** `UncountedGaps` excuses the young inner gaps that a later reply omits only if enough other gaps remain for the range's count. Keys of single findings in the same reply, and gaps
that were repaired over 10 s earlier, do not count as remaining. An excused gap is not detected by that range, so it needs another finding within 60 s. The same record then passes.

**What the rule cannot see.** A range that loses a young inner key while it spans as many uncounted ones; keys that another range counts are among those. That key must still be listed within 60 s of its start.
