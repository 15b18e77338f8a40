# clients-19: check-config --sample ignored ttl

- IDs: clients-19
- Status: fixed
- Test: ProjectionSamplerTest.acceptsOnlyExpiredRecordAsAbsent

Found by a model-run test of 73584b5f. A copy that had purged expired records gave exit code 2.

**Cause.** The sampler had its own comparison.

**Fix.** It uses the audit's `ExpiryRule`.

**Cost.** None.
