# moves-4: after a restore to before a key moved and returned, the move stays verified (gap in the fix of engines-1)

- IDs: moves-4
- Status: open, no fix tried
- Test: the fault case `restore-before-return` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/moves/FINDS.md) has the trigger, the effect and the cause.
