# mysql-r7-9: Equal MySQL rows are `MISSING` after an unlogged change of the character set

- IDs: mysql-r7-9
- Severity: B
- Status: fixed
- Test: SourceContinuityTest.blamesNoCopyThatEqualsTheSource, MysqlContinuityTest.statesNoHeadBeforeRequestedVerification
- Cases: `mysql-unlogged-conversion`

Found by a model-run test of 04327ffc.

- **Trigger:** Each server runs `CONVERT TO CHARACTER SET utf8mb4` with `sql_log_bin = 0`; then `café` is written
- **What happens:** The equal rows are `MISSING` from the copy's next scrub until the source's hourly one
- **Promise:** P2
- **Repeats:** 3/3; 2/2
- **Cause:** Rows are decoded with the cached schema; only the kind of each type is compared with the table map (`binlog/ValueDecoder.java:50`). Read

**Fix.** The lookup before a finding returns the row under the present schema, and the verification finds the conversion. See [source-verification](../source-verification.md).

**A regression.** The [row counters](L18.md), probably, made the source's re-read precede the copy's, whose reader then still decoded by the old schema. The case failed in two of two runs. Each reader now compares a `VARCHAR`'s
maximum length in the binlog with its schema, and takes a snapshot if they differ (`CopyConversionTest`). A copy's converted table without a `VARCHAR` is still decoded wrongly until its next scrub.
