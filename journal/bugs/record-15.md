# record-15: `explain` calls an old write "Behind by 0.0 s"

- IDs: record-15
- Status: fixed
- Test: ExplainedGapTest.statesTheAgeOfThePendingWriteAsTheLagOfAYoungGap, callsNoGapLateThatANewTableFoundAtFirst

Found by model-run recorded loads: once for a write that was 56 s old, and in seed 3101 as `LAGGING` for a lost row just after an outage (V14).

**Cause.** `RecordEvaluator` took the time since a gap was first seen for the time since it began. It stated that as the lag.
It also took any gap under 2 s old to be in flight, while the verdict does not do so for the first gaps of a new table.

**Fix.** The lag is the age of the oldest write that the copy lacks. A gap that the verdict lists as unconfirmed is `UNKNOWN`.
A gap that an existing table first sees after an outage still has 2 s of grace, as in the verdict.

Seed 3101's record was not examined, and a rerun without the fix did not break V14, so it is not proven that the fix covers that reply.

**Cost.** An entry in flight within the range of an unconfirmed gap is `UNKNOWN`, not `LAGGING`.
