# migrations-1: if the upgrade renews a projection on a trimmed topic, a finding of several records loses its keys (regression of 9db24add)

- IDs: migrations-1
- Status: fixed
- Test: OrphanAdoptionTest.adoptsARangeFromALegacyBackupWhoseProjectionTheUpgradeRevised

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/migrations/FINDS.md) has the trigger, the effect and the cause.

**Cause.** A gap table's backup of format 2 was ignored unless the projection's fingerprint was equal.

**Fix.** The agent also recognizes the fingerprint of 73584b5f, and adopts the findings of such a backup.

**Cost.** As after any change of a projection, the keys come from a monitor's backup, which has at most 4,096 per view-shard.
