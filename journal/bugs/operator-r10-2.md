# operator-r10-2: The finding of a detached partition does not inherit its notes if the former table takes over a minute to read

- IDs: operator-r10-2
- Severity: C
- Status: open
- Test: its case, which is expected to fail
- Cases: `partition-of-large-table`

Found by a model-run test of 18d487a9. It breaks `docs/tables.md`: "a finding of its rows is archived, and that of their new table inherits the notes". The case failed 2 of 2 times, and its control passed.
With the default read rate, about 110 MiB suffice. The notes stay on the archived finding.

**Cause, by reading.** The small partition gets its finding after 6 s, and the large table's is archived only after its new snapshot, 142 s later. `FindingArchive.mayFollow` admits only 60 s.

A random run also lost the inheritance once when the copy moved to another agent between the two events. `GroupDetails.hasUnverifiedKey` is not stored with the finding.
