# lookups-r10-9: Without `amcheck`, a PostgreSQL table of a few thousand rows gets no lookup through an index on an ascending column, such as its key

- IDs: lookups-r10-9
- Severity: A
- Status: open
- Test: the fault case `index-damage-in-medium-table`
- Cases: `index-damage-in-medium-table`

Found by a model-run test of 3d0958bf. It is a regression of 988df2fa ([L19](L19.md)), by reading; 18d487a9 finds the damage in 2 of 2 runs.

- **Trigger:** An analyzed table of 3,000 short rows has an index on an ascending integer, which lacks a row
- **What happens:** `CAUGHT_UP` for the 45 s observed, at a `scrub_period` of 3 s. `unchecked_detail` names that index and the primary key. It named the key at 1,200 to 12,000 rows, and not at 700 or 20,000
- **Promise:** P1; `docs/connectors/postgresql.md`: each scrub looks up rows through the B-tree indexes
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1, with 400 rows
- **Cause:** Shown by `EXPLAIN` of the slice's query: for its `GROUP BY`, the planner reads the whole index instead of a `Tid Range Scan`, so `usesIndex` rejects the plan. Read: the former query had `num_nulls(...) = 0`, which lowered the estimate of its rows
