# migrations-4: a file that is half written in a store's options closes a finding as repaired, or destroys the state of a trimmed topic (gap in the fix of operator-6)

- IDs: migrations-4
- Status: open, no fix tried
- Test: the fault case `partial-copy` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
