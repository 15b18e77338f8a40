# slots-4: a new scale of an unread column that was added with a default loses the history (regression of 34b97484)

- IDs: slots-4
- Status: open, no fix tried
- Test: the fault case `retyped-column` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/slots/FINDS.md) has the trigger, the effect and the cause.
