# journeys-6: a move restarts `gap_timeout` for a hot key that is corrupt in every write (incomplete fix of load-4)

- IDs: journeys-6
- Status: open, no fix tried
- Test: the fault case `corrupted-hot-key-after-move` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
