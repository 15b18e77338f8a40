# renames-6: a rename before every row's latest event stops a view that had verdicts (regression of 3f44980e)

- IDs: renames-6
- Status: open, no fix tried
- Test: the fault case `rewritten-rows` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/renames/FINDS.md) has the trigger, the effect and the cause.
