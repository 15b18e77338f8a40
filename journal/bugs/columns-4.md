# columns-4: a nullable column that is added together with an empty partition makes a corrupt row undecidable (regression of a5edec4d)

- IDs: columns-4
- Status: open, no fix tried
- Test: the fault case `column-with-new-partition` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/columns/FINDS.md) has the trigger, the effect and the cause.
