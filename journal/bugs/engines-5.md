# engines-5: moved keys whose former versions were trimmed give a lasting `configuration_mismatch`, which hides loss

- IDs: engines-5
- Status: open, no fix tried
- Test: the fault case `lagging-move-after-retention` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/engines/FINDS.md) has the trigger, the effect and the cause.
