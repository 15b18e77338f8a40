# engines-11: `check-config --sample` reports differences in an intact copy with moved keys

- IDs: engines-11
- Status: open, no fix tried
- Test: the fault case `sample-after-move` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/engines/FINDS.md) has the trigger, the effect and the cause.
