# postgresql-4: a copy stays configuration_mismatch after a change of the key

- IDs: postgresql-4
- Status: fixed
- Test: ServerEventVerdictTest.followsKeyThatChangesOnTheCopyFirst

Found by a model-run test of 73584b5f. After a new primary key, a standby recovered only when its agent restarted.

**Cause.** The read failed under the cached schema of the source, and only a read that succeeded fetched a new one.

**Fix.** The agent fetches the schema after every read that fails with a mismatch.

**Cost.** None.
