# slots-5: a crash after the documented change of publication loses the history (incomplete fix of procedures-8)

- IDs: slots-5
- Status: open, no fix tried
- Test: the fault case `crash-after-publication-switch` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/slots/FINDS.md) has the trigger, the effect and the cause.
