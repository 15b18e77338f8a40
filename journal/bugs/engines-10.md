# engines-10: a Debezium `TRUNCATE` and reload makes moved keys `unexpected`

- IDs: engines-10
- Status: open, no fix tried
- Test: the fault case `truncate-after-move` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/engines/FINDS.md) has the trigger, the effect and the cause.
