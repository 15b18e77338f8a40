# clients-r7-3: A generated column that the publication omits is never compared, and `repair` can write `NULL` into it

- IDs: clients-r7-3
- Severity: A
- Status: fixed
- Test: `VerifyCoverageTest.refusesGeneratedColumnThatTheLogOmitsAndTheCopyHasOtherwise`, `MysqlVerifyTest.refusesVirtualColumnWithAnotherExpression`
- Cases: `verify-generated-column`

Found by a model-run test of 04327ffc.

- **Trigger:** A stored generated column that catchup's publication omits
- **What happens:** `verify` sees every row differ in step 1, and exits 0. If the subscription delivers the column, `repair` inserts `NULL` and exits 0; or 2, if the audit chose another publication
- **Promise:** VF3, R4
- **Repeats:** 6/6; 4/4
- **Cause:** Step 3 overrules step 1 with fewer columns (`SchemaReader:198`, `TableComparison:186`). `PostgresRepairTarget:88` chooses its own publication

**Fix of `repair`.** It writes the source's generated value to each ordinary column of that name, whatever publication it finds; on MySQL also a virtual one.
Tests: `PostgresRepairTest.writesGeneratedColumnThatTheAuditsPublicationOmits`, `MysqlRepairTest.writesVirtualColumnThatTheReplicaStores`.

**Fix.** The source states the expression of each generated column that its documents lack. A copy that has such a column with another expression, or without one, is
`UNKNOWN` with the remedy. The same held for MySQL's virtual columns. `verify` also hashes virtual columns, and no longer passes a row that differs in step 1 and rests, if the table
has generated columns. The scrub does not compare such a column, so the audit trusts an equal expression that calls a function with another body.
