# migrations-1: if the upgrade renews a projection on a trimmed topic, a finding of several records loses its keys (regression of 9db24add)

- IDs: migrations-1
- Status: open, no fix tried
- Test: the fault case `upgraded-range` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
