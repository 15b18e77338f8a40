# simulation-6: two gaps are confirmed by one read, and a key stays undecidable

- IDs: simulation-6
- Status: fixed
- Test: SimulationTest.keepsEveryInvariantForEarlierFailures (seeds 729951, 789902, 790235)

Found by the simulation.

**Cause.** A restored gap that awaited the answer on compaction counted as read before (729951). A worker that resumed
was read at a delete which the history had dropped, just as its gap timed out (789902). The end of an undecodable
version was not updated when the cursor passed a later match (790235).

**Fix.** Both gaps need one more read, and such a match ends the undecodable version. Seed 735781 was a fault of the
checker, which took an orphan of one key for a range.
In 814919 it counted a gap as seen by a read that preceded it.

**Cost.** One more round for those two kinds of gap.
