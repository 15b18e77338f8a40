# journeys-7: a hot key that a copy without a watermark loses during a restart of its agent is never MISSING

- IDs: journeys-7
- Status: open, no fix tried
- Test: the fault case `lost-hot-key-without-watermark` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
