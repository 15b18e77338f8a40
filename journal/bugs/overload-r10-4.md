# overload-r10-4: Without a watermark, a finding of over 4,096 keys neither shrinks nor exports its keys after its copy agent loses its disk

- IDs: overload-r10-4
- Severity: C
- Status: fixed
- Test: KeyLimitTest
- Cases: `large-finding-without-watermark`

Found by a model-run test of 18d487a9; 04327ffc has it too. It showed in three of three runs. After 29,990 of 30,000 rows were repaired, the finding still counted 30,000, and its export was empty and incomplete. That breaks F2. It closed once the last ten were repaired.
A restart with the disk is the control.

**Cause (read).** A backup of over 4,096 keys forgot the verified position. The keys are then only overdue, so they never join the finding's range, which stays unresolved.

**Fix.** A partial backup keeps the position through which every omitted key outside the findings was verified. Its format is the same. After a move, which discards a backup's positions, the keys probably stay overdue as before; that was not run.
