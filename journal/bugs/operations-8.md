# operations-8: the repair behind Debezium does not send TOAST values again

- IDs: operations-8
- Status: fixed
- Test: RepairScriptTest.resendsToastValues

A lead from a model-run review, confirmed on a real PostgreSQL server. After `examples/postgres-opensearch/repair.sh`, the `pgoutput` stream that Debezium reads marked each large value as unchanged, so a sink could not restore it.

**Cause.** `SET amount = amount` keeps the row's TOAST pointers, and logical decoding omits such values.

**Fix.** The script converts each column that can have a TOAST value to text and back, which writes the value again. The runbook says so too.

**Cost.** The repair writes the large values of the exported rows again, and fires the `UPDATE OF` triggers of those columns.
