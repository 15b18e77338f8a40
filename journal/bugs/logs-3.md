# logs-3: the lag of the first record after a TRUNCATE in another partition includes the idle time

- IDs: logs-3
- Status: open, no fix tried
- Test: the fault case `lag-after-truncation` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/logs/FINDS.md) has the trigger, the effect and the cause.
