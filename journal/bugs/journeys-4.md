# journeys-4: a move or a new projection closes the finding of a record that is still stale as `repaired` (incomplete fix of recorded-2)

- IDs: journeys-4
- Status: open, no fix tried
- Test: the fault case `stale-record-after-move` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/journeys/FINDS.md) has the trigger, the effect and the cause.
