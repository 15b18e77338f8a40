# K29: an undeclared next-to-read cursor makes a stall MISSING

- IDs: K29
- Status: open, impossible only for a shard that was never idle; remembering repeated `watermark_ahead_of_source` was not tried
- Test: IndistinguishableHistoriesTest.confirmsNoEntryAtAnUndeclaredNextToReadCursor (expected to fail)

Known from a model-run review. It is reproduced.

**Cause.** `watermark_value` defaults to `last_applied`, so the cursor claims one entry too many.

**Fix.** None. History A: a next-to-read applier stalls at N. History B: a last-applied one stores N before it writes
entry N, and crashes. Unless the shard has been idle, the observations are equal, and P2 demands `MISSING` in B. An idle
shard shows the mistake as `watermark_ahead_of_source`. That is not remembered, since a log that is truncated by one
entry looks the same. To require the option would reject existing configuration files.

**Cost.** None.
