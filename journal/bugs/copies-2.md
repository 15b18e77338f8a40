# copies-2: a skipped record is LAGGING until the index syncs its translog

- IDs: copies-2
- Status: open, no fix tried
- Test: the fault case `rejected-last-write` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.
