# K80: the testbed's checker skips most rules for a store after a bit flip

- IDs: K80
- Status: open, shown by a test; no fix tried
- Test: CheckerTest.rejectsFindingOfIntactKeyAfterBitFlipInAnotherKey (expected to fail)

Found by a model-run review. After a flip in one key, the checker accepts a finding of an intact key. Without the flip it
rejects that finding (`rejectsFindingOfIntactKey`). It also skips lag, reason, freshness and the final comparison for that store.

**Cause.** A flip can make a whole block unreadable, and the store's journal names only the flipped key.

**Possible fix.** The copy host reads the store after the flip, and journals every key that fails.
