# operator-r10-6: After a restore, a note from after the backup does not follow the keys of a partition that was detached meanwhile

- IDs: operator-r10-6
- Severity: C
- Status: fixed
- Test: NoteDurabilityTest.passesANoteThatTheBackupLacksToADetachedPartition
- Cases: `restore-during-partial-detach`

Found by a model-run test of 18d487a9. It breaks `docs/tables.md`, as [operator-r10-2](operator-r10-2.md) does. It showed 3 of 3 times, and the control passed. The note stays on the finding of the other keys.

**Cause, by reading.** `FindingReconciler.archiveRemovedKeys` copies the notes that the log has, without those that the same batch restores from the copy agent.

**Fix.** It copies both. **Cost.** None.
