# tables-r7-19: A foreign element of a collection is only `record_overdue` while another element comes and goes

- IDs: tables-r7-19
- Severity: C
- Status: fixed
- Test: `JoinSimulationTest.findsForeignElementWhileAnotherOneComesAndGoes`, `ForeignElementTest`, `CellEvaluatorTest.excusesBothArraysOfAMoveUntilItsPosition`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** A permission array has a reader that the source never had, while another reader comes and goes
- **What happens:** Only `record_overdue`. The manual excepts only absent or old records
- **Promise:** P2, JV3
- **Repeats:** 2/2; 2/2
- **Cause:** `CellEvaluator.java:257`: any departure in the collection excuses it

**Cause.** A move can hide older entries from an applier that queries the source, so a departure excused content from before the history. The rule took the last departure of any row.

**Fix.** Only a row that the record had at the history's floor can have left such content, and only until its first move is applied (`CellSet.firstDeparture`).

The elements of an array equal no row, so they always look foreign, and a half-applied move leaves two arrays. The last departure therefore still excuses the values of a join with
one field, unless they show that its rows hold no arrays (`CellSet.hasOnlyScalars`).

**Rejected.** Keeping the position at which a foreign value was first seen would confirm those elements of arrays, and a failover would lose it.

**Cost.** One pass over the cells of a judged collection. A narrower trigger remains as [joins-r10-1](joins-r10-1.md).
