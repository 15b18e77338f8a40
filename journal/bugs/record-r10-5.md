# record-r10-5: A lost row's finding closes as repaired, and `wait --head` can pass, if the source moves the row to a key that another row has just left

- IDs: record-r10-5
- Severity: A
- Status: fixed
- Test: `ReusedKeyTest`
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A subscriber has lost a row. The source updates keys as in a reordered list, so the lost row takes a key under which the copy still holds another row
- **What happens:** With a stopped subscriber, the finding closes as `repaired`, and the status is `LAGGING`. A new finding later lacks the note. Under 50 such updates a second, the view is at times `CAUGHT_UP`, and a wait passes with 1 of 2 rows
- **Promise:** P1, P2, P4: the copy must hold the row under one of its keys, and a finding follows it to the new one
- **Repeats (failed/run; controls passed/run):** 1/1 for each case, and 3 of 3 losses under random writes; 2/2
- **Cause:** Read. `LinkedRows` asks only whether the copy has any record under a later or earlier key of the row, and not whether that record is this row

**Fix.** A record stands for one row, and only for one whose content it has: see [reused keys](../linked-rows.md#rows-that-take-each-others-keys), which has the cost.
