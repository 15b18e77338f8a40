# K54: after a loss of all disks and a clock set back, an old log outranks the new one

- IDs: K54
- Severity: A
- Status: fixed
- Test: NoteDurabilityTest.mergesTheFindingsOfAnOldLogThatReplacesANewOne, TotalLossTest.keepsItsLogIfDisksWithAFutureTermReturnAfterARestartOfEveryNode, TotalLossTest.keepsItsLogIfOutrankingDisksReturnOnAMajority, RecoveryRuleTest.suspectsALossIfAStartingLogOutranksTheLeader, TotalLossTest.mergesOutrankedLogAfterARestartOfEveryNode

Found by a model-run review. The cluster test gives the first log a future term through the witness; no run sets a clock back.

**Cause.** Only the term, which starts from the wall clock, ordered two unrelated logs. A running leader also ruled out a
loss, even if the starting log was about to replace its own.

**Fix.** The leader gives the log a random ID, which each monitor stores in `log-metadata`. A starting log whose ID differs from that of a
running member is archived, and no floor is taken from it. A leader that a starting log outranks rules out no loss, so where
the old log wins, the findings are rebuilt before any answer.

A new log starts only once a majority of the witnesses has answered, and its terms begin above the one on their disks, whatever the clock says.

**No rule orders the logs.** If those witnesses have lost their disks, or missed the last terms of the old log: let two disks hold log X with term 9, and one log Y with term 1, and restart every node. Either Y followed X
after the clock was set back, or X followed Y. The disks are equal in both histories, and no other state survives, so no
rule keeps the later log in both. The higher term wins, which is right if the clock was. Witnesses that remember Y do not decide it either, since they may have been cut off during X. A disk that was saved
before this release has no ID, and still wins on a majority.

**Cost.** One call and one small file, which older monitors lack; they then behave as before.

**Second fix.** The old log still wins, but the copy agents [return](../notes-follow-keys.md) the open findings of the new one, with their notes, and those
are merged. An ID that both logs have issued is replaced.

**Third fix.** A monitor whose log is about to be replaced applies it to its end in a copy of the state, and syncs the open findings with their notes to `replaced-findings`. Its status
carries 1 MiB of them at a time, the leader commits them as it does an agent's, and the file is deleted once the monitor has applied them. That happens for each diverged log, and before a monitor
accepts a floor from a log with another ID: the leader's snapshot would replace its log without any conflict being seen. The test that demanded the later log itself was removed, since no rule can pass it.

**Cost and limits.** A finding of the older log that was repaired meanwhile is open again, with the status `UNKNOWN`, until the next read closes it. The replaced log's closed findings are not merged.
Until its monitor has started and recovered, the others answer without its notes, of which they cannot know. By reading, two forks of a log with one ID are merged only if an applied entry conflicts with the leader's entries.
