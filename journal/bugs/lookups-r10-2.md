# lookups-r10-2: An intact PostgreSQL table is `UNKNOWN` for good if an index's expression depends on the time zone's abbreviations or on `bytea_output`

- IDs: lookups-r10-2
- Severity: C
- Status: open
- Test: the fault case `indexed-zone-abbreviation`
- Cases: `indexed-zone-abbreviation`, `indexed-bytea-text`

Found by a model-run test of 3d0958bf. It is a regression of 988df2fa ([L19](L19.md)), by reading; 18d487a9 passes both cases.

- **Trigger:** The copy has no `amcheck`. Its servers are in `Asia/Kolkata`, with an index on `(at AT TIME ZONE 'IST')::date`; or they have `bytea_output = escape`, with an index on `md5(payload::text)`
- **What happens:** `UNKNOWN` (`copy_unreadable`), with the advice to run `REINDEX`. `bt_index_check` passes in an ordinary session
- **Promise:** V8: an intact copy is `CAUGHT_UP`
- **Repeats (failed/run; controls passed/run):** 2/2 for each; 1/1, with the servers in UTC
- **Cause:** Read. `IndexLookups` computes the expression in a session with `TimeZone = 'UTC'` and `bytea_output = 'hex'`. Both expressions count as immutable, but depend on those settings. It is [clients-r10-2](clients-r10-2.md) for PostgreSQL
