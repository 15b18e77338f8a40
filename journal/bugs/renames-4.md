# renames-4: after a rename, the remedy that a whole-row view states makes every earlier row corrupt

- IDs: renames-4
- Status: open, no fix tried
- Test: the fault case `renamed-whole-row` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/renames/FINDS.md) has the trigger, the effect and the cause.
