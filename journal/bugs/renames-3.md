# renames-3: a dropped optional column makes the sink MISSING (regression of 3f44980e)

- IDs: renames-3
- Status: open, no fix tried
- Test: the fault case `replaced-optional-column` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/renames/FINDS.md) has the trigger, the effect and the cause.
