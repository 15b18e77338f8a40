# load-2: explain says LAGGING for a lost record of an open finding

- IDs: load-2
- Status: fixed
- Test: ExplainedGapTest.callsNoYoungGapLateThatAnOpenFindingMayCover

Found by a model-run test of 5809c129. It lasted 3 s after a change of the projection.

**Cause.** Every gap under 2 s of age counted as a write in flight, also in a new table.

**Fix.** A late record in the range of an open finding is `gap_unconfirmed`.

**Cost.** None.
