# journeys-5: a skipped run that rewrites one of its keys becomes one finding per record

- IDs: journeys-5
- Status: open, no fix tried
- Test: the fault case `skipped-run-with-hot-key` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
