# tables-r7-18: One table without a grant makes both source agents stream from PostgreSQL

- IDs: tables-r7-18
- Severity: E
- Status: fixed
- Test: `SuspendedReaderTest.suspendsBesideAnUnreadableTableUntilTheRoleMayReadIt`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** The role lacks `SELECT` on one matching table, as on each new one
- **What happens:** Both source agents stream for as long as that lasts
- **Promise:** H7
- **Repeats:** 3/3; 3/3
- **Cause:** `Suspension.java:57`

## Fix

A reader suspends beside a failed table only if the catalog shows when that table recovers. That check read only the definition. It now also reads the role's privileges
on each partition and its schema, and whether row security applies. A query of the table would wait for locks.

A failure that the catalog does not show, such as a `NULL` in a key, still keeps both senders.
