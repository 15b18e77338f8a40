# columns-3: during an upgrade, scheduled backups overwrite the last copy of lost notes (regression of 09ce410e)

- IDs: columns-3
- Status: open, no fix tried
- Test: the fault case `alternating-backups` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/columns/FINDS.md) has the trigger, the effect and the cause.
