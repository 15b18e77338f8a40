# L29: An intact copy differs after Debezium's table is renamed

- IDs: L29
- Severity: B
- Status: open, partly fixed
- Test: SemanticTextTest; expected to fail: AmbiguousSinkTest.blamesNoSinkForRowsFromBeforeARename

Listed by a model-run review of 04327ffc.

- **Trigger:** Debezium: a table is renamed, or a routed one is renamed and truncated. Elasticsearch before 8.18: `semantic_text`
- **What happens:** The intact copy differs, or is `corrupt`
- **Promise:** P2
- **Evidence:** `docs/connectors/{kafka,elasticsearch}.md`

**Fix for `semantic_text`.** The reader takes the member `text` of such a field's object, and drops an object that only `copy_to` has filled. The format is from Elasticsearch's `SemanticTextField`; the tests' server has no inference
module, so no real document was read. An array of one text may be stored as that text, and would still differ.

**What remains.** After a rename, Debezium's new topic begins with a change of a row that it never inserted, and no event names the former table. A topic whose connector took no snapshot (`snapshot.mode=no_data`) looks the same, and so does
one whose sink has foreign rows, unless the first event of some key is an update. Taking such an update as the sign of an incomplete topic, as for a trimmed one, was not tried.
