# remainder-r8-9: The snapshot of a busy MySQL source starves if every semi-synchronous acknowledgement takes over 0.5 s

- IDs: remainder-r8-9
- Severity: C
- Status: open
- Test: none yet

Known by reading; it remains of [mysql-r7-12](mysql-r7-12.md).
