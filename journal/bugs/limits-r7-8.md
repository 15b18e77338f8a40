# limits-r7-8: A wrong joined record of 300,000 rows is `undecodable_record` instead of `MISSING`

- IDs: limits-r7-8
- Severity: C
- Status: fixed
- Test: `LargeRecordTest`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** A permission view has a record of 300,000 rows, and keeps a revoked one
- **What happens:** `undecodable_record` until the repair, with no pending change and nothing undecodable. 200,000 rows give `MISSING` in 5 s. The manual has no such limit
- **Promise:** P2, B3
- **Repeats:** 3/3; 2/2
- **Cause:** `CellEnumerator.java:30,132`: unchanged rows count towards 262,144 visits. Read

## Fix

There were two limits: 262,144 versions in the enumeration, and 8 MiB of cells in a message. Exempting unchanged rows would only have moved the first to the second, at about 300 bytes of heap per row.

A record beyond either is now compared as a whole. Every change of a joined row adds an entry to the derived log, so once the watermark has passed the record's last entry, the join yields one version only.
The gap is dated by that entry, and has no cause. A store that drops repeated values differs as a whole although it is correct, so it is excluded; the copy agent shows that by one term of each node.

Such a record stays undecidable while its rows change faster than the watermark follows. Deciding it then needs narrowing among its cells, which was not built.
