# K10: a wrong secondary structure is unseen if the row is right

- IDs: K10
- Status: open, fixed for OpenSearch multi-fields, nested fields and over 1,000 fields; a query per value was tried and is 80 times too costly
- Test: MappingTest.findsTextWhoseTermsAnEarlierAnalyzerHasWritten, ScrubCoverageTest.findsRowThatAnIndexLacks

Found by a model-run review of the code. A search misses a record while the view is `CAUGHT_UP`.

**Cause.** PostgreSQL indexes, and OpenSearch's terms, multi-fields and nested fields, were not compared.

**Fix.** OpenSearch's `exists` probes now cover multi-fields and the fields of nested objects, in batches of 500 without a total limit. A multi-field may omit what its `ignore_above` or `ignore_malformed` excludes, because the default mapping does. See `MappingTest.findsValueThatOnlyMultiFieldLacks`, `probesFieldsOfNestedObjects` and `probesMoreFieldsThanOneQueryMayHaveClauses`, and the fault case `opensearch-added-multi-field`.

**What remains.**

- OpenSearch's terms, as after a change of the default analyzer. A named phrase query per value shows them, but took 2,161 to 3,000 ms of server time for 5,000 documents of four fields, against 24 to 37 ms. Every index above about 50,000 documents would be `scrub_overdue`. A probe is also satisfied by any one nested object, and omits plugin types and names with `*`.
- PostgreSQL's indexes: reproduced, with no fix tried in code. Index reads get no ring buffer, so probing each index in each scrub would evict the application's pages (P5). `amcheck` needs an extension and grants, covers only some index types, and cannot be paced.

**Cost.** The same pages took 28 to 36 ms with two multi-fields. Each further 500 fields cost one search per page. Adding a multi-field makes the older documents `corrupt` until they are indexed again.
