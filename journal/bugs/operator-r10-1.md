# operator-r10-1: A note is lost with the monitors' disks if the copy's agent has not audited the copy since a move or a new disk

- IDs: operator-r10-1
- Severity: A
- Status: open
- Test: its cases, which are expected to fail
- Cases: `note-after-move-of-unreadable-copy`, `note-after-new-agent-disk`

Found by a model-run test of 18d487a9. It breaks M8: "if all are lost, open findings return with their IDs, first-seen times and notes". Each case failed 2 of 2 times, and the control passed.

A copy moves to another agent, or its agent gets a new disk, while the store is down. The agent runs and answers. A note gets 200, and 8 s later the monitors lose their disks. The note is gone.
After a new disk, so are the finding's ID and its earlier notes.

**Cause, by reading.** The leader offers findings only in reply to a result (`FindingPlanner.takeOffers`), and `FindingKeeper` keeps only those that a result has listed. So there is no second copy
for as long as the store is down or being read.
