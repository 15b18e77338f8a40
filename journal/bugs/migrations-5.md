# migrations-5: under `scope: retained`, the upgrade ends the audit of trimmed keys, and their loss is CAUGHT_UP

- IDs: migrations-5
- Status: open, no fix tried
- Test: the fault case `loss-after-upgrade` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
