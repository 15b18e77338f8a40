# remainder-r8-9: The snapshot of a busy MySQL source starves if every semi-synchronous acknowledgement takes over 0.5 s

- IDs: remainder-r8-9
- Severity: C
- Status: fixed
- Test: MysqlScanTest.completesSnapshotWhileLaterCommitsAwaitTheirAcknowledgement

Known by reading; it remains of [mysql-r7-12](mysql-r7-12.md).

**Cause.** Each page needed the stream's whole position to be visible, or it would have replaced a newer version from the binlog.

**Fix.** A page skips each key that the binlog has changed during the pass, which the pass's map of hashes already tells. So only the table's changes from before the pass must be visible, and a wait for them that times out is continued
for the same transactions (`CommitVisibility`).

**Cost.** A pass keeps up to 65,536 deleted keys, and then waits once more. Most pages no longer send `WAIT_FOR_EXECUTED_GTID_SET`.
