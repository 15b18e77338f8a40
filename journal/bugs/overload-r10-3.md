# overload-r10-3: After a copy agent loses its disk, a loss beyond the limit of tracked keys is counted twice

- IDs: overload-r10-3
- Severity: C
- Status: fixed
- Test: KeyLimitTest
- Cases: `large-loss-counted-twice`

Found by a model-run test of 18d487a9; 04327ffc has it too. It showed in three of three runs. The findings of 400,000 lost rows counted 575,724, and those of 600,000 in a table of 700,000 counted 978,408. The count is promised to be a lower bound (F7, F11).
A restart with the disk is the control.

**Cause (read).** The new gap table confirms its overflow before it has adopted the findings, so it opens a second group for the same keys.

**Fix.** An overflow whose group has no finding yet moves to an adopted range. That alone would still count the keys of a second adopted range twice, so the other ranges' counts are now part of the overflow's.
Only their sum is then a lower bound; which of them has a key is unknown.
