# postgresql-22: with standby_url, the primary passes as a copy

- IDs: postgresql-22
- Status: fixed
- Test: StandbySourceTest.refusesCopyThatIsThePrimary

Found by a model-run test of 73584b5f. A copy that named the table of the source on the primary was `CAUGHT_UP`.

**Cause.** The store ID of the source described only the standby.

**Fix.** It has one line for each of the two servers.

**Cost.** During a rolling upgrade, an older copy agent does not recognize the standby of `standby_url` as the source.
