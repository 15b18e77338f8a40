# logs-2: K30 remains if the unclean election drops only tombstones

- IDs: logs-2
- Status: open, no fix tried
- Test: the fault case `election-loses-tombstones` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/logs/FINDS.md) has the trigger, the effect and the cause.
