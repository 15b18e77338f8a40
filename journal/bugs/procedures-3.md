# procedures-3: a monitor that moved under its name is ready, but replicates nothing

- IDs: procedures-3
- Status: fixed
- Test: MembershipTest.monitorThatMovedUnderItsNameIsNotReady

Found by a model-run test of 5809c129. The loss of one other monitor ended the quorum.

**Cause.** Raft calls a member at its stored address, while reads use the file's. `docs/security.md` described such a move.

**Fix.** While its two addresses differ and no leader calls it, a monitor takes no part in reads, and `/readyz` and its log ask for a new name. `catchup nodes` shows every monitor that has no quorum, with the cause. The manual has one procedure for a move.

**Cost.** With another spelling of its stored address, a monitor answers only while there is a leader.
