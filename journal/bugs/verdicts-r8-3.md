# verdicts-r8-3: in a table without a key, a wrong number of equal rows passes `wait --head`, `repair` and `verify` while such rows are written

- IDs: verdicts-r8-3, L15, remainder-r8-1
- Severity: A
- Status: fixed
- Test: `LinkedRowTest.keepsFindingsForWrongCountAtExactPosition`, `KeylessSimulationTest`, `ExactPositionTest`, `VerifyEqualRowsTest`
- Cases: `extra-equal-row-under-inserts`, `lost-equal-row-under-deletes`, `repair-subscriber-under-writes`, `repair-with-slot-watermark`

All three were found by model-run tests and reviews, and break P1 and P2.

| ID | How it showed |
|---|---|
| verdicts-r8-3 | A subscriber has one equal row too many under 300 inserts a second, or one too few under 50 deletes a second. It is `CAUGHT_UP`, and 5 of 5 waits for the head are verified |
| L15 | `repair --apply` exited with 0 while the copy had an extra row of its busiest value. Before [clients-r7-4](clients-r7-4.md), its case had been loosened to pass |
| remainder-r8-1 | `verify` passed a copy that lacked fewer equal rows than were inserted during its scan. The new test showed all four combinations of the sign and the direction |

**Cause.** A watermark is a lower bound. The count was correct if the source had it at any position from there to the head, and under writes it has nearly every count.

**Fix.** The copy states its exact position, and a count is compared there alone. [The decision](../linked-rows.md#equal-rows-need-an-exact-position) has the options and the cost.
A copy with a `query` watermark or none has no such position, and for it the two truths give the same observations.

**What failed.** The first attempt at L15 made `repair` repeat while it changed equal rows. Its runs went from 1,207 keys to 38, 5 and 3, and still ended with an extra row.
