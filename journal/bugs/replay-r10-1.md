# replay-r10-1: after a source is created again, a record's old position can pass entries that the copy has yet to apply

- IDs: replay-r10-1
- Severity: A
- Status: fixed
- Test: CoincidenceTest.takesNoStoredPositionAboveTheHeadForProgress, SimulationTest.keepsEveryInvariantForEarlierFailures

Found by the model-run simulation, in seed 210000236, which also fails at 18d487a9. A record of the former history stored the position 313, and equalled two versions of its key in the new one, whose head was 39.
The verified position passed the entries between them, although the watermark had not.

**Cause.** A stored position counted as proof that the copy had passed every earlier entry of its key.

**Fix.** One above the head proves nothing. The oracle of `AuditRoundPropertyTest` made the same assumption, and was corrected too. An old position that the new log has already reached cannot be told from that of a batch.

**Cost.** None.
