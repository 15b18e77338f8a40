# operator-8: after a change to `cluster`, a monitor no longer starts

- IDs: operator-8
- Status: fixed
- Test: StorageRepairTest.keepsItsNotesInARenamedCluster

Found by a model-run test of 73584b5f. Reverting the name did not help.

**Cause.** The Raft group follows from the name, and Ratis opened both groups with one state machine.

**Fix.** The stored group is renamed before Ratis opens it.

**Cost.** None.
