# remainder-r8-17: After a cutover that changes no setting, `repair` can take the application's writes to the copy for damage, and revert them

- IDs: remainder-r8-17
- Severity: A
- Status: open
- Test: none yet

Known by reading; it remains of [connectors-r8-7](connectors-r8-7.md), for tables without a key and for rows that were written before the run.
