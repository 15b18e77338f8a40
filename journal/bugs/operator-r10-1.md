# operator-r10-1: A note is lost with the monitors' disks if the copy's agent has not audited the copy since a move or a new disk

- IDs: operator-r10-1
- Severity: A
- Status: fixed
- Test: NoteDurabilityTest.keepsTheNotesOfACopyThatItsOwnerHasNotAuditedYet
- Cases: `note-after-move-of-unreadable-copy`, `note-after-new-agent-disk`

Found by a model-run test of 18d487a9. It breaks M8: "if all are lost, open findings return with their IDs, first-seen times and notes". Each case failed 2 of 2 times, and the control passed.

A copy moves to another agent, or its agent gets a new disk, while the store is down. The agent runs and answers. A note gets 200, and 8 s later the monitors lose their disks. The note is gone.
After a new disk, so are the finding's ID and its earlier notes.

**Cause, by reading.** The leader offers findings only in reply to a result (`FindingPlanner.takeOffers`), and `FindingKeeper` keeps only those that a result has listed. So there is no second copy
for as long as the store is down or being read.

04327ffc has it too.

**Fix.** The leader sends an owner the open findings of each view-shard that has no result (`SecondCopyPlanner`), until the agent's responses show them with all notes. The agent keeps them as
detached findings, and forgets one only once a result has its notes. An ordinary offer was no option: the gap table would adopt it before anyone knows which table it reads.

**Cost.** One more field in a request. While any finding is open, each request of the leader looks up the smaller of two sets: the agent's view-shards, and those with findings. This was not timed.
