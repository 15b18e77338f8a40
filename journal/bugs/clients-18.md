# clients-18: findings show and export scanned a paused copy

- IDs: clients-18
- Status: fixed
- Test: ThrottleTest.scansNoPausedCopyForKeyNames

Found by a model-run test of 73584b5f. Each command read the whole table to name a key that the source never had.

**Cause.** The queue of key lookups was served before the pause was tested.

**Fix.** A lookup fails while the view is paused.

**Cost.** During a pause such keys have no name, and the export says that it is incomplete.
