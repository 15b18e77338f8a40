# review7-9: `verify` logs in to a MySQL primary for each read of the watermark, and after a failover can call damage lag

- IDs: review7-9
- Severity: D
- Status: fixed
- Test: `MysqlVerifyTest.waitsForReplicaAfterFailoverWithOnlySelectAndFewLogins`

Found by a model-run review of 04327ffc.

By reading, not run. Certainty: high for (a) and (b), medium for (c).

- **Place.** mysql `copy/MysqlCopy.java:152`. The audit and the repair keep one `GtidWatermark`.
- **Trigger.** Keys differ, and the source is being written. For (b) and (c), it has GTIDs of two UUIDs, as after any failover.
- **Effect.** (a) Each step of each table logs in to the primary, up to some hundred times per second. (b) `copy/SourceOrder.java:45` then asks for `SHOW BINLOG EVENTS`, which needs `REPLICATION SLAVE` (the manual). `docs/verify.md` promises that `SELECT` suffices, so an intact replica is `UNKNOWN`. (c) If the present binlog file mixes UUIDs, the order is never learned. A damaged replica is then `LAGGING`, and step 3 does not run.
- **Fix.** Keep one instance for the reader, and fall back to the lower watermark without the privilege.

## Fix

One `GtidWatermark` serves all tables of a verification (`SharedWatermark`). It keeps its connection and the source's sets, so the order is known from the first read on.
Without the privilege for the binlog, it states a lower watermark until the copy has passed that first set. Agents still report the missing privilege.
The test showed (b) on the old code: `UNKNOWN` for a replica that is only behind. (c) has no test of its own.

Cost: the tables' reads of the watermark take turns.
