# renames-2: a rename is missed if a partition had no write between ADD COLUMN and RENAME COLUMN

- IDs: renames-2
- Status: open, no fix tried
- Test: the fault case `renamed-added-column` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/renames/FINDS.md) has the trigger, the effect and the cause.
