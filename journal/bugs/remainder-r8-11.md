# remainder-r8-11: A generated PostgreSQL column that the log omits makes a copy `UNKNOWN`, unless the copy generates it by the same expression

- IDs: remainder-r8-11
- Severity: C
- Status: open
- Test: none yet

It remains of [clients-r7-3](clients-r7-3.md), whose fix ends the false `CAUGHT_UP`. The scrub should compare such a column.
