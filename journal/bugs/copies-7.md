# copies-7: an intact index never matches if the source's documents have its `shard_field`

- IDs: copies-7
- Status: open, no fix tried
- Test: the fault case `shard-field-of-source` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.
