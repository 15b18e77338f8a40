# renames-1: a field for an added column makes the rows that are NULL in both tables corrupt

- IDs: renames-1
- Status: open, no fix tried
- Test: the fault case `added-field` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/renames/FINDS.md) has the trigger, the effect and the cause.
