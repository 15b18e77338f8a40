# columns-1: a crash between the checkpoints of a change of publication loses the history of the later tables (incomplete fix of slots-5)

- IDs: columns-1
- Status: open, no fix tried
- Test: the fault case `crash-during-publication-switch` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/columns/FINDS.md) has the trigger, the effect and the cause.
