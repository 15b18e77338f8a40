# slots-1: a primary with one long write transaction counts as idle, and a copy that lacks its rows is CAUGHT_UP (incomplete fix of postgresql-29)

- IDs: slots-1
- Status: open, no fix tried
- Test: the fault case `promotion-during-long-write` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/slots/FINDS.md) has the trigger, the effect and the cause.
