# clients-r10-4: `repair` copies the columns and tables that replication withholds on purpose

- IDs: clients-r10-4
- Severity: D
- Status: fixed
- Test: `PostgresRepairTest.refusesCopyOfPartialPublication`, `MysqlRepairTest.repairsOnlyTableThatTheFiltersApply`
- Cases: `repair-unpublished-column`, `repair-ignored-table`

Found by a model-run test of 18d487a9. 04327ffc has it too.

- **Trigger:** The subscription's publication has a column list that omits a column which the copy's table has, such as personal data. Or a MySQL replica has a filter that ignores the table.
- **What happens:** `repair --apply` writes the withheld values into the copy, and exits with 0. Nothing updates them later.
- **Promise:** `docs/repair.md` refuses a copy that is not meant to have the source's rows, but knows only the row filter.
- **Repeats:** 2 of 2 for each store. The controls, without a repair, pass.
- **Cause (read):** `SubscriptionScope.checkPublications` reads no `attnames`, and `ReplicaStatus` no filter.

**Fix.** `repair` refuses a table if the subscription's publications omit a column that it would write, or if the filters of each channel ignore it. The test of MySQL's filters takes the applier's own behaviour as the expected result.

**Cost.** After a filter that was set by mistake, the operator must remove it first. A column list needs `ignored_fields`.
