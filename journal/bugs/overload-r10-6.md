# overload-r10-6: One PostgreSQL transaction that writes millions of rows in hundreds of tables can exhaust a source agent's heap

- IDs: overload-r10-6
- Severity: D
- Status: open
- Test: the case
- Cases: `update-of-many-tables`

Found by a model-run test, in three of three runs; 04327ffc has it too. One transaction updated 10,000 rows in each of 200 intact tables, and the source agent, with `-Xmx256m`, exited. That breaks V1. The control with 10 tables passes.

**Cause (shown by a class histogram).** Each table's `ChangeFeed` keeps up to 4 MiB of an open transaction's messages, decoded, until the commit. The heap had 628,000 such rows, at about 200 bytes each.
By that figure, `-Xmx4g` lasts for about 15 million rows in at least 200 tables.

**No fix was built.** Two options:

- Release each table's changes once the whole transaction exceeds 4 MiB. Their position, the commit record's start or end, would then depend on timing and on the slot's other tables, and so could differ between source agents.
- Leave the messages in the channel until their commit or their 4 MiB have arrived. That keeps the positions, but needs one budget for all channels, which now spool only above 256 KiB each.
