# operator-4: an earlier release accepts a newer snapshot, and erases every note

- IDs: operator-4, K18
- Status: fixed
- Test: StoredFormatTest.writesVersionsThatEarlierReleasesRefuse

Found by a model-run test of 73584b5f. One start of 6105ff6 left that monitor without notes.

**Cause.** The format changed and kept its version.

**Fix.** Snapshots and backups have version 2; version 1 is still read. While a monitor of 6105ff6 is in the cluster, a second note on a finding gets 409 (K18).

**Cost.** An old monitor cannot install the snapshot of an upgraded leader, so one that falls that far behind must be upgraded. A rollback needs the backup from before the upgrade.
