# operator-r10-2: The finding of a detached partition does not inherit its notes if the former table takes over a minute to read

- IDs: operator-r10-2
- Severity: C
- Status: fixed
- Test: NoteDurabilityTest.followsADetachedPartitionOfATableThatTakesLongToRead
- Cases: `partition-of-large-table`

Found by a model-run test of 18d487a9. It breaks `docs/tables.md`: "a finding of its rows is archived, and that of their new table inherits the notes". The case failed 2 of 2 times, and its control passed.
With the default read rate, about 110 MiB suffice. The notes stay on the archived finding.

**Cause, by reading.** The small partition gets its finding after 6 s, and the large table's is archived only after its new snapshot, 142 s later. `FindingArchive.mayFollow` admits only 60 s.

A random run also lost the inheritance once when the copy moved to another agent between the two events. `GroupDetails.hasUnverifiedKey` is not stored with the finding.

**Fix.** If the archived finding's table is still audited, any finding that was first seen later may inherit. `hasUnverifiedKey` is now part of a finding's keys, so it outlasts a move and a restart.
The time of the last read that had the key would be a tighter bound, but neither the log nor a new leader has it.

**Cost.** A finding of an equal key in another table inherits wrongly in more cases; see [the design](../notes-follow-keys.md#what-remains). One more field in a stored finding.
