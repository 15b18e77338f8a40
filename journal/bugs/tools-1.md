# tools-1: a backup during a rebuild replaces the good backup with an empty one

- IDs: tools-1
- Status: fixed
- Test: BackupCommandsTest.keepsABackupWhoseNotesTheMonitorsLack

Found by a model-run test of 959d1bfd. The only copy of the notes was overwritten.

**Cause.** `catchup backup` replaced any file.

**Fix.** A backup lists an ID for each note. The command fails instead of replacing a file that has a note of an open finding which the new backup lacks. A file of version 1 has no list, and is kept as `FILE.v1`.

**Cost.** Two new fields in a backup.
