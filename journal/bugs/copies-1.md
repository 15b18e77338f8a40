# copies-1: behind a filtered alias, a skipped record is LAGGING while the index is idle

- IDs: copies-1
- Status: open, no fix tried
- Test: the fault case `filtered-alias` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.
