# migrations-3: a reload of a PostgreSQL source's `user` or `scrub_period` discards the history (gap in the fix of tools-5)

- IDs: migrations-3
- Status: open, no fix tried
- Test: the fault case `reloaded-user` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
