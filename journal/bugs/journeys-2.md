# journeys-2: on a compacted topic, a hot key that is corrupt in every write is never MISSING

- IDs: journeys-2
- Status: open, no fix tried
- Test: the fault case `corrupted-hot-key` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
