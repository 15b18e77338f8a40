# simulation-5: a finding can name a skipped entry that an unseen version had undone

- IDs: simulation-5
- Status: open, the only fix found makes more positions inexact
- Test: SimulationTest.namesNoEntryThatUnseenVersionOverwrote (expected to fail)

Found by the simulation, seeds 722879 and 772644. The copy skips an entry. In a hole of the history, the source returns
to the held content and leaves it again.

**Cause.** A gap keeps its position through a snapshot. The record is wrong, and the named entry was skipped, but a
later one is what the copy now lacks.

**Fix.** None. The auditor cannot see those versions, so it would have to move every gap to the snapshot's position, and
lose the exact position in the common case.

**Cost.** None.
