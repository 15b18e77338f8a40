# remainder-r8-8: A MySQL key that starts with an `ENUM` of over 8,192 labels is scanned in quadratic time

- IDs: remainder-r8-8
- Severity: D
- Status: open
- Test: none yet

Known by reading; it remains of [mysql-r7-15](mysql-r7-15.md).
