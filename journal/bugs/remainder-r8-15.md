# remainder-r8-15: A second writable MySQL host that `source_url` does not list stays unseen, so a copy that follows it is `MISSING`

- IDs: remainder-r8-15
- Severity: B
- Status: open
- Test: none yet

Known by reading; it remains of [mysql-r7-8](mysql-r7-8.md).
