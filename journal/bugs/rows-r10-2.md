# rows-r10-2: The finding of equal rows closes as repaired while the copy is behind a new snapshot

- IDs: rows-r10-2
- Severity: A
- Status: fixed
- Test: `KeylessSimulationTest.keepsFindingOfEqualRowsThroughANewSnapshot`
- Cases: none

Found by the model-run [review of the simulation's checker](../test-review-keyless.md), in 12 of 2,000 seeds. A new finding opened later, without the notes.

**Cause.** The deficit passed to another ordinal by entries that no source agent had read. The finding's key was then correct, and the new one only undecidable.

**Fix.** While the watermark is below the history and any key differs, a correct row of a table without a key proves no repair. The first round within the history moves the finding, if need be to another value (1 of 2,000 further seeds).

**Cost.** Such a finding closes only once the copy has reached the snapshot, or equals it.
