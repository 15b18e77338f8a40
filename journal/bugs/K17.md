# K17: losing every monitor disk loses notes and closed findings

- IDs: K17
- Status: open, impossible only if the agents lose their disks too; copies on the agents were not tried
- Test: TotalLossTest.keepsANoteWithoutABackup

Found by the model-run independent check, seed 903.

**Cause.** Notes, first-seen times and closed findings cannot be computed from the stores.

**Proof.** Take two runs that differ only in the text of one note. If every disk that received the note is wiped, and every
process that held it restarts, all remaining state is equal, so the answers are equal, and wrong in at least one run. Copies on the agents
would enlarge the set of disks, and would help where only the monitors' are lost; `catchup backup` does the same. The
argument then applies to that set. The same holds for IDs: a wiped cluster equals a new one. IDs from the wall clock would rarely repeat,
but the first finding of every cluster would no longer be `f-1`.

**Fix.** None. The findings are rebuilt before any answer, and witnesses that survive keep IDs from repeating.

**Cost.** None.
