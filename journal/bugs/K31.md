# K31: unsearchable OpenSearch writes are taken for searchable

- IDs: K31
- Status: open, narrowed by the fix of indexes-2
- Test: RefreshTest.claimsNoUnlistedWriteThatNestedObjectsOutnumber

Found by a model-run review of the code. Lag could become a finding.

**Cause.** See indexes-2.

**Fix.** See indexes-2. It remains possible if a force merge without a flush hides the last writes while the uncommitted segments have both inflated counts and at least as many deleted documents. No search returns a delete, so no proof exists for one.

**Cost.** See indexes-2.
