# migrations-6: during an upgrade, `catchup backup` said that the monitors lack notes

- IDs: migrations-6
- Status: fixed
- Test: BackupCommandsTest.archivesTheBackupThatAMonitorOfAnEarlierReleaseReplaces

A model-run test took one backup from an upgraded monitor, and the next from one of 73584b5f. The command failed and advised a restore.

**Cause.** A response without `open_note_ids` counted as one without notes.

**Fix.** If the versions differ in either direction, the existing file is kept under another name.

**Cost.** One more file, `FILE.v2`, after such a pair of backups.
