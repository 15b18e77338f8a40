# copies-3: an intact subscriber is MISSING if a column has a type that cannot be compared

- IDs: copies-3
- Status: open, no fix tried
- Test: the fault case `timestamp-as-text` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.
