# migrations-2: a column that was renamed before the upgrade makes an intact sink MISSING (gap in the fix of operations-5)

- IDs: migrations-2
- Status: open, no fix tried
- Test: the fault case `earlier-rename` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
