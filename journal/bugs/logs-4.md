# logs-4: K24 remains if the key's old partition gets writes

- IDs: logs-4
- Status: open, no fix tried
- Test: the fault case `moved-delete-busy-partition` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/logs/FINDS.md) has the trigger, the effect and the cause.
