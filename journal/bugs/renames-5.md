# renames-5: the stated expression fails if the renamed column is newer than the topic

- IDs: renames-5
- Status: open, no fix tried
- Test: the fault case `rename-expression` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/renames/FINDS.md) has the trigger, the effect and the cause.
