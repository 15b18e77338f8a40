# remainder-r8-6: While a PostgreSQL source table is read again after a restart of its server or a change of its partitions, its new findings wait

- IDs: remainder-r8-6
- Severity: C
- Status: open, partly fixed
- Test: RewriteTest.statesHeadsDuringVerificationUnlessValuesWereConverted; RewriteTest.statesHeadsDuringVerificationAfterChangeOfCatalog (expected to fail)

Known by reading. Only healthy verdicts need to wait for that read; on MySQL, findings go on. See [the design](../source-verification.md).

**Partial fix.** After a rewrite that has touched no column, such as `VACUUM FULL`, the reader states heads with a problem of its scrub. The verdict is `scrub_overdue`, and findings go on.

**What failed.** The same was built for a restart of the server. A restore looks like a restart, so the reader then stated heads with the rows of the lost timeline: `RandomizedResumptionTest` failed for two seeds, and so did
`DurableSlotTest.statesNoHeadFromOwnPointThatWasRefusedBeforeItsSlotWasReplaced`. Each lookup that timed out would have been a false `MISSING`, which is worse than a late one, so that part was undone.

For the same reason, heads wait after a conversion of values or a change of another catalog fact, for a table without a key, and for a rewrite that the reader has not watched.
