# K10: a wrong secondary structure is unseen if the row is right

- IDs: K10
- Status: open, no fix tried
- Test: MappingTest.findsValueThatOnlyMultiFieldLacks

Found by a model-run review of the code. A search misses a record while the view is `CAUGHT_UP`.

**Cause.** PostgreSQL indexes, and OpenSearch's terms, multi-fields, nested fields and plugin types, are not compared.

**Fix.** None. They can be observed, but each needs a comparison of its own. indexes-3 and indexes-4 narrowed the OpenSearch part.

**Cost.** None.
