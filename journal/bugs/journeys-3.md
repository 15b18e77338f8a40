# journeys-3: the export of a finding with over 50,000 keys fails while the source rewrites them (regression of 3a4fb510)

- IDs: journeys-3
- Status: open, no fix tried
- Test: the fault case `export-of-rewritten-keys` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
