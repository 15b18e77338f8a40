# rows-r9-1: A lost row whose key is updated every few seconds can take over 60 s to be named, if the copy also lags

- IDs: rows-r9-1
- Severity: C
- Status: open, partly fixed
- Test: `KeylessSimulationTest.confirmsLostRowWithPendingUpdatesInTime`, `LinkedRowTest.confirmsNoGapOfCopyThatStopsWithinTwoUpdatesInARow`
- Cases: none

Found by the model-run simulation, in 2 of 5,000 seeds. The status is `UNKNOWN` (`gap_unconfirmed`) meanwhile. A copy that states its exact position is not affected.

**Cause.** While an update of the row is pending, the last seconds of `gap_timeout` count only in rounds in which the gap moves ([verdicts-r8-4](verdicts-r8-4.md)).
Each such round adds about half a second, so they take seven or more updates. Counting the whole time between two moves would confirm an applier that stalls inside one update, and is then read inside the next.

**Fix.** Once the gap has moved within those last seconds, each rise of the watermark adds the time since the previous one, at most half of them. So it takes one move and two rises
with the row absent in every read. An applier that stalls inside the next update stops its watermark.

**Cost.** None. If those updates are the table's only writes, are over 6 s apart and always pending, the three rises still take longer than P2 allows.

[A model-run review](../test-review-verdicts.md) reopened this, for the workload that still misses the 60 s.
