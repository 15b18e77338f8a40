# scrubs-1: an index with a nested field is always UNKNOWN if expensive queries are disallowed

- IDs: scrubs-1
- Status: fixed
- Test: MappingTest.probesFieldsOfNestedObjectsWithoutExpensiveQueries

Found by a model-run test. Each search for documents failed with HTTP 400 in the fault case `nested-without-expensive-queries`.

**Cause.** 6fcbe6b6 probed nested fields with `nested` queries, which `search.allow_expensive_queries: false` forbids.

**Fix.** The probe is a nested sort key with an exists filter, which does not depend on that setting. Nested fields stay probed.

**Cost.** One sort value for each hit and nested field; the speed was not measured.
