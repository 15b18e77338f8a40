# migrations-7: both releases state the version 0.2.0-SNAPSHOT, so an unfinished upgrade is invisible

- IDs: migrations-7
- Status: open, no fix tried
- Test: the fault case `release-version` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.
