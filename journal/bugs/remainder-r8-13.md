# remainder-r8-13: A `numeric` key without a scale is still compared as text if any copy of the source is not a table

- IDs: remainder-r8-13
- Severity: B
- Status: open
- Test: none yet

Known by reading; it remains of [clients-r7-13](clients-r7-13.md) and [writes-r8-3](writes-r8-3.md).
