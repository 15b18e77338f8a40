# journeys-1: a hot key that trails the watermark keeps its view-shard UNKNOWN after a restart, and blocks the first rebuild

- IDs: journeys-1
- Status: open, no fix tried
- Test: the fault case `trailing-key-after-restart` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
