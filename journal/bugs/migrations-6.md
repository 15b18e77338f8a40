# migrations-6: during the upgrade, `catchup backup` says that the monitors lack notes which they have (regression of 18852f35)

- IDs: migrations-6
- Status: open, no fix tried
- Test: the fault case `mixed-backup` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
