# limits-r10-5: If a copy agent loses its disk during a loss beyond the limit of tracked keys, another large finding of that table loses keys to it, without its notes

- IDs: limits-r10-5
- Severity: C
- Status: open
- Test: the case
- Cases: `finding-beside-large-loss`

Found by a model-run test of 3d0958bf, in two of two runs. It is a regression: 18d487a9 passed twice, and 04327ffc once, though both counted the loss twice. It breaks F13. A restart with the disk is the control.

A finding with a note has 10,000 corrupt rows. The table then loses 380,000 others, with a limit of 224,000 keys, and the copy agent loses its disk. The first finding shrinks to 5,746 without any repair.
Once the lost rows are restored, their finding stays open, as `corrupt`, with the other 4,254 rows and without that note. No key is dropped, and the view stays `MISSING`.

**Cause (read in part).** Since 92541931, the fix of [overload-r10-3](overload-r10-3.md), `OverflowTracker.limitUnlistedCount` lowers another range's count to its tracked rows. That range then seems to be fully known, so its other keys join the loss's finding.
