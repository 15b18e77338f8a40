# clients-9: a row whose shard_column names no shard is invisible

- IDs: clients-9
- Status: fixed
- Test: ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks

Found by a model-run test of 73584b5f. A PostgreSQL copy that served a deleted row was `CAUGHT_UP`.

**Cause.** Each reader left the row to the reader of the stated shard, and there was none.

**Fix.** Such a row counts in the lowest shard of each reader of the table.

**Cost.** None.

[connectors-2](connectors-2.md) has replaced the finding by a `configuration_mismatch`.
