# core-2: a ttl view with many purged records never matches

- IDs: core-2
- Status: fixed
- Test: TtlTest.matchesAlthoughMostRecordsArePurged

Found by a model-run test of 73584b5f. Loss was reported as `configuration_mismatch`.

**Cause.** Offloaded keys were subtracted from the matching records even if the copy lacked them.

**Fix.** Only offloaded keys with a record count.

**Cost.** None.
