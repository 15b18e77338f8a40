# clients-r10-2: An intact MySQL table is `UNKNOWN` for good if it has an index on a virtual column that depends on the time zone

- IDs: clients-r10-2
- Severity: C
- Status: open
- Test: none
- Cases: `indexed-virtual-date`

Found by a model-run test of 18d487a9. 04327ffc does not have it, since it looks up no rows through indexes.

- **Trigger:** The servers' time zone is not UTC, and a virtual column such as `date(timestamp_column)` or `from_unixtime(n)` has an index.
- **What happens:** The table is `UNKNOWN` (`copy_unreadable`), with the advice to rebuild it. `CHECK TABLE` passes. `repair` of that table cannot confirm its result.
- **Promise:** V8: an intact copy is `CAUGHT_UP`.
- **Repeats:** 3 of 3. The control, with the servers in UTC, passes.
- **Cause (read):** The index holds the value that the writer's session computed. `IndexLookups` computes it again in a session in UTC, and looks that up.
