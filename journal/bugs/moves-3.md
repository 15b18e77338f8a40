# moves-3: a pending delete is verified if another entry of its key follows (gap in the fix of engines-12)

- IDs: moves-3
- Status: open, no fix tried
- Test: the fault case `two-pending-deletes` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/moves/FINDS.md) has the trigger, the effect and the cause.
