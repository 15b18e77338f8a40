# copies-4: an intact table that copies a `json` topic is MISSING for a timestamp in a nullable column

- IDs: copies-4
- Status: open, no fix tried
- Test: the fault case `json-timestamp` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/copies/FINDS.md) has the trigger, the effect and the cause.

The report's fix was not made. It would take the correct verdict from a table whose producer writes PostgreSQL's text form.
