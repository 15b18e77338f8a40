# copies-5: the first record with an optional member makes every row with the column's default corrupt

- IDs: copies-5
- Status: open, no fix tried
- Test: the fault case `default-of-omitted-member` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.

The report's fix was not made. It would take the correct verdict from a sink that writes NULL for an omitted member.
