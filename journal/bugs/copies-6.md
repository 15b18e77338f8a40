# copies-6: a value that OpenSearch dropped is CAUGHT_UP if its field has another indexed value (incomplete fix of indexes-3 and indexes-4)

- IDs: copies-6
- Status: open, no fix tried
- Test: the fault case `malformed-scaled-element` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.
