# slots-2: a subscriber that is behind `ADD COLUMN ... DEFAULT`, a backfill and `VACUUM FULL` is MISSING

- IDs: slots-2
- Status: open, no fix tried
- Test: the fault case `backfilled-column` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/slots/FINDS.md) has the trigger, the effect and the cause.
