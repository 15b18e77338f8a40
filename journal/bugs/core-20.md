# core-20: a reload of a copy's access settings discards its gap table

- IDs: core-20, operator-13
- Status: fixed
- Test: ReloadTest.keepsGapGroupWhenAccessOptionsOfCopyChange

Found by a model-run test of 73584b5f. A new password or `health_url` restarted `gap_timeout`, and findings lost their
keys.

**Cause.** The file and the backup were bound to every option.

**Fix.** `GapBinding` omits `health_url`, `user`, `password`, `ca_file`, `headers` and `properties`. The old auditor
saves its tables before the new one loads them.

**Cost.** The gap file has a new name; that of 73584b5f is still read. After a downgrade, gaps are found again.
