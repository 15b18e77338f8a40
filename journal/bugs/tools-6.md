# tools-6: an export over an existing file stays world-readable

- IDs: tools-6
- Status: fixed
- Test: BackupCommandsTest.restrictsAnExistingExportFileToItsOwner

Found by a model-run test of 959d1bfd. The keys had mode 644.

**Cause.** The mode applied only on creation.

**Fix.** An existing regular file gets mode 600 first.

**Cost.** None.
