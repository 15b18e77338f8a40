# counts-r10-6: One statement that updates 20,000 keys or more occupies a source agent for over a minute

- IDs: counts-r10-6
- Severity: D
- Status: open
- Test: the fault case below
- Cases: `bulk-key-update`

Found by a model-run test of 3d0958bf. It is a regression of the fix of [record-r10-5](record-r10-5.md), 12fc8e9d. That commit's parent verifies the update in 4 s, and 04327ffc in 5 s.

- **Trigger:** `UPDATE items SET id = id + 1000000` on 60,000 rows, which an intact subscriber applies. It also showed with 20,000 rows, with a deferrable key, and without a watermark. 10,000 rows took 1 s, 20,000 took 90 s, and 60,000 had not ended after 150 s
- **What happens:** The view is `UNKNOWN` (`evidence_expired`, then `source_agent_unreachable`). In a run with three such tables and three views, all nine were
- **Promise:** B1, P2: nothing is audited meanwhile
- **Repeats (failed/run; controls passed/run):** 3/3; 1/1, which updates the values. An update of 60,000 rows without a key passed 3/3
- **Cause:** Ten thread dumps of five runs with a deferrable key were in a stream over the deviations. Each one that was kept to that depth is the `hasAllLaterMatches` pass of `LinkedRows.limitValidity`.
  Read: the pass visits up to 16,384 deviations, and is repeated whenever `nextEntry` has changed, which may be for each entry
