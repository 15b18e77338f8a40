# copies-8: an alias whose filter has a `_name` never gets a verdict

- IDs: copies-8
- Status: open, no fix tried
- Test: the fault case `named-alias-filter` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.
