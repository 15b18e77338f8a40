# overload-r10-4: Without a watermark, a finding of over 4,096 keys neither shrinks nor exports its keys after its copy agent loses its disk

- IDs: overload-r10-4
- Severity: C
- Status: open
- Test: none yet
- Cases: `large-finding-without-watermark`

Found by a model-run test of 18d487a9; 04327ffc has it too. It showed in three of three runs. After 29,990 of 30,000 rows were repaired, the finding still counted 30,000, and its export was empty and incomplete. That breaks F2. It closed once the last ten were repaired.
A restart with the disk is the control.

**Cause (read).** Only the 4,096 keys of the backup remember that they were verified. The others are overdue, so they never join the finding's range, which stays unresolved.
