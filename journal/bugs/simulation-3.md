# simulation-3: a repaired extra record keeps its finding after a snapshot, and a finding moves to a wrong position

- IDs: simulation-3
- Status: fixed
- Test: RepairProofTest.takesARemovalAfterASnapshotForARepairOnlyIfTheRecordOutlastedIt, UnclaimedCopyTest.movesAFindingToTheEntryOfItsKeyInANewHistoryThatTheCopyIsBehind

Found by the simulation once its checkers were strict again: seeds 501374 and 536091, and 507721.

**Cause.** Every key that both sides lacked after a snapshot counted as possibly renamed, although rounds had read its
record since. In a new history that the copy was behind, wrong content took the history floor as its position.

**Fix.** An extra record that outlasts the snapshot is repaired by its removal. Wrong content takes the position of its
key's entry. Four other failures were faults of the checkers: a stall that a new gap table cannot date (527974) or that
damage interrupts (567785), a hidden version after a rewind (502784), a record that returns to its first wrong state in
a new history (520757), and reads of the old store after a move (611866). A [review](../test-review.md) found that the
checkers were right in 527974 ([simulation-8](simulation-8.md)) and 502784 ([K35](K35.md)).

**Cost.** None.
