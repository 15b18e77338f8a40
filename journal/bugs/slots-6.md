# slots-6: a crash shortly after `ADD COLUMN ... DEFAULT` and `VACUUM FULL` loses the history (incomplete fix of postgresql-12)

- IDs: slots-6
- Status: open, no fix tried
- Test: the fault case `crash-after-rewrite` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/slots/FINDS.md) has the trigger, the effect and the cause.
