# postgresql-15: lower-case key columns are matched by index

- IDs: postgresql-15
- Status: fixed
- Test: ServerEventVerdictTest.matchesLowerCaseKeyByName

Found by a model-run test of 73584b5f. A copy with the key `(id, tenantid)` for `("TenantId", "Id")` was `configuration_mismatch`.

**Cause.** The key names were compared with their case, and then taken for a rename.

**Fix.** Key columns are mapped to the members of the source first.

**Cost.** None.
