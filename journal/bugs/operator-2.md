# operator-2: a restore beside a surviving log makes that monitor diverge

- IDs: operator-2
- Status: fixed
- Test: StorageRepairTest.survivingLogPrevailsOverASecondRestore

Found by a model-run test of 73584b5f. The monitor omitted a finding for good.

**Cause.** Every backup has the same log position, so Raft appended to the wrong state.

**Fix.** A restored log that another leader calls is replaced. Monitors also exchange a digest of their state at each position; one that differs from the majority stops answering and takes the leader's state.

**Cost.** One new protocol field. The digest covers the version, the last finding ID and the number of notes, not their content.
