# overload-r10-5: `repair` refuses a table with more corrupt rows than the limit of tracked keys, because their count keeps growing

- IDs: overload-r10-5
- Severity: C
- Status: fixed
- Test: KeyLimitTest, GrowthCheckTest
- Cases: `repair-beyond-key-limit`

Found by a model-run test of 2a0e1572; 04327ffc has it too. Of 300,000 corrupt rows, `repair` restored none, and blamed another writer of the copy. It refused all five attempts in two runs. With 300,000 lost and 100,000 corrupt rows, another run passed.
The export's advice is to repair the listed keys first, so the operator has no next step. 100,000 corrupt rows are the control.

**Cause (read).** The count rises by [overload-r10-2](overload-r10-2.md), and varies with the keys that each round's sweep happens to find.

**Fix.** An overflow counts only what the digests or its sample prove, so the count of an unchanged copy stays the same. For corrupt records it is about 4,000 lower than before.

**Cost.** The bug had also refused every copy that does have another writer. Beyond the limit, such writes count for only one round, so `repair` now watches an incomplete list for 15 s more, and refuses at any rise.
A writer with exactly the same number of new keys in every round would pass. `repair-beside-writer` and its slower variant, with 50 and 2 random writes a second, were refused in one run each.
