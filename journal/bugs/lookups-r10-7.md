# lookups-r10-7: `repair` copies a table that a filter withholds, if the MySQL replica has a second channel or the filter is on an intermediate replica

- IDs: lookups-r10-7
- Severity: D
- Status: open
- Test: the fault case `repair-filtered-channel`
- Cases: `repair-filtered-channel`, `repair-filtered-chain`

Found by a model-run test of 3d0958bf. It remains of [clients-r10-4](clients-r10-4.md). No earlier commit was run.

- **Trigger:** The source's channel ignores the table, and a channel from an unrelated server has no filter. Or the copy follows a replica that ignores the table
- **What happens:** `repair --apply` inserts the withheld row, and exits with 0
- **Promise:** `docs/repair.md`: a table that a MySQL replica's filters ignore is refused. The page says nothing of a chain
- **Repeats (failed/run; controls passed/run):** 2/2 for each; 1/1
- **Cause:** Read. `ReplicaStatus.checkFilters` accepts a table that any channel applies, and reads only the copy's own filters
