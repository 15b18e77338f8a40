# logs-1: without a watermark, the first pending insert after a TRUNCATE in another partition is MISSING

- IDs: logs-1
- Status: open, no fix tried
- Test: the fault case `insert-after-truncation` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/logs/FINDS.md) has the trigger, the effect and the cause.
