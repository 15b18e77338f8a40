# K95: a view that never matched is a configuration_mismatch, even if it is damaged

- IDs: K95
- Status: impossible to fix
- Test: IndistinguishableHistoriesTest.callsTotalDamageAtTheInstallationCorrupt (expected to fail)

Known from a model-run review. Its proof was checked again.

**Cause.** No record shows that the view compares the right table and fields.

**Fix.** None. History A: every record is damaged. History B: the view names another table that holds the same bytes.
`UNKNOWN` is right for both, and `CatchupUnknown` fires after two minutes.

**Cost.** None.
