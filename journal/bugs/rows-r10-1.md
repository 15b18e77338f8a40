# rows-r10-1: A wrong number of equal rows is verified to just below a new snapshot

- IDs: rows-r10-1
- Severity: A
- Status: fixed
- Test: `KeylessSimulationTest.verifiesNoDamagedPositionBelowASnapshot`
- Cases: none

Found by the model-run [review of the simulation's checker](../test-review-keyless.md), in 2 of 1,000 seeds. The status was `UNKNOWN`, with a verified position above the damage.

**Cause.** A key that differs at the exact position was taken for correct until the entry of its version, or until the last round's watermark. A snapshot's position is no such entry,
and a round below the snapshot had compared nothing.

**Fix.** Neither dates a difference now. **Cost.** None.
