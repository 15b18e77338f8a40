# remainder-r8-7: A PostgreSQL copy's scrub waits 2 s for each locked table, so many locks make all its tables `scrub_overdue`

- IDs: remainder-r8-7
- Severity: C
- Status: open
- Test: none yet

It remains of [tables-r7-13](tables-r7-13.md), where it was seen once, with 40 locks on a subscriber.
