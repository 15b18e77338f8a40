# joins-r10-1: A foreign element is only `record_overdue` while old elements of its collection keep leaving

- IDs: joins-r10-1
- Severity: C
- Status: open
- Test: expected to fail: `ForeignElementTest.findsItWhileReadersFromBeforeTheHistoryLeave`
- Cases: none

What remains of [tables-r7-19](tables-r7-19.md), by a model-run test. The collection has a required or nested join, and rows that are older than the history leave it at least once per `gap_timeout`.
Each may be the one whose value from before the history the copy still holds. The same goes for a single busy row if the record has no current value of that join, which could then hold arrays.

**Considered, and not built.** A departure can hide only entries that the applier had not processed at its commit, so the source's head at the time when the watermark passed the floor bounds it.
But that departure can itself be hidden by a later move of an ancestor, so one bound gives false findings for a lagging applier. It would need one bound for each level of the join.
