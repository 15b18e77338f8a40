# remainder-r8-2: A transaction that a MySQL replica skips within its relay log, or that a `stored_gtid_set` omits, is `LAGGING` for good

- IDs: remainder-r8-2
- Severity: A
- Status: fixed
- Test: `ReplicaVerdictTest.findsTransactionThatReplicaSkipsInItsRelayLog`, `reportsHoleInStoredGtidSetAsOverdue`

Known by reading. The fix of [mysql-r7-5](mysql-r7-5.md) covers only a replica that was moved past a transaction of the source's binlog.

**Cause.** The watermark stops at the first hole in the set, and a retrieved transaction counted as pending for good.

**Fix.** `RelayProgress` remembers the retrieved set with the receiver's offset. Once the applier is at that offset, it has passed all of them, and a hole among them is a skip.
A stored set has no such offset, and a slow worker leaves the same hole. So the reader states the last applied transaction as a tentative watermark: a late row below it is `record_overdue`, and never `MISSING`.

| Option for a stored set | Why not |
|---|---|
| Pass a hole after a timeout | A worker that stalls for longer would be `MISSING`, although the set claims nothing |
| `UNKNOWN` while the set has an old hole | An applier that stores only the GTIDs of its own tables always has holes, and is correct |

**Cost.** No further query. While a stored set has a hole, its tables are never idle.
