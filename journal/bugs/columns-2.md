# columns-2: a subscriber that has a narrower scale of a column, and is behind its backfill, is MISSING (gap in the fixes of slots-2 and slots-4)

- IDs: columns-2
- Status: open, no fix tried
- Test: the fault case `rounded-backfilled-column` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/columns/FINDS.md) has the trigger, the effect and the cause.
