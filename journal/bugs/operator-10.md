# operator-10: a full disk leaves an empty checksum, and the monitors never recover

- IDs: operator-10
- Status: fixed
- Test: StorageRepairTest.keepsItsNotesAfterAFullDiskLeftAFileEmpty

Found by a model-run test of 73584b5f. All three monitors said `no_quorum`.

**Cause.** Ratis ignored a snapshot with an empty checksum file, and ran a purged log on an empty state.

**Fix.** `StorageRepair` writes the missing checksum, repairs an empty `raft-meta`, and keeps no log that starts above its snapshot.

**Cost.** None.
