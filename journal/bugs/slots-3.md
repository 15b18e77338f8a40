# slots-3: a standby that is behind `DROP COLUMN x` and a later `ADD COLUMN x` is MISSING (incomplete fix of postgresql-19)

- IDs: slots-3
- Status: open, no fix tried
- Test: the fault case `readded-column` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/slots/FINDS.md) has the trigger, the effect and the cause.
