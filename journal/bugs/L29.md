# L29: After Debezium's table is renamed, an intact copy is `MISSING` until an older row changes

- IDs: L29
- Severity: B
- Status: open, partly fixed
- Test: SemanticTextTest, AmbiguousSinkTest; expected to fail: AmbiguousSinkTest.blamesNoSinkIfRenamedTableHasOnlyHadInserts

Listed by a model-run review of 04327ffc.

- **Trigger:** Debezium: a table is renamed, or a routed one is renamed and truncated. Elasticsearch before 8.18: `semantic_text`
- **What happens:** The intact copy differs, or is `corrupt`
- **Promise:** P2
- **Evidence:** `docs/connectors/{kafka,elasticsearch}.md`

**Fix for `semantic_text`.** The reader takes the member `text` of such a field's object, and drops an object that only `copy_to` has filled. The format is from Elasticsearch's `SemanticTextField`; the tests' server has no inference
module, so no real document was read. An array of one text may be stored as that text, and would still differ.

**Fix for a rename.** No event names the former table. But if partition 0 changes a row that it has never inserted, within its first 4,096 offsets and without a snapshot there, the table had rows before its topic.
A copy's rows that the topic has never named are then undecidable, with the remedy. The topic is searched only once a copy has such rows. Treating the whole topic as trimmed was rejected: a sink that is fed
by a connector without a snapshot would be `UNKNOWN` for good.

**What remains.** Until such a change, the new topic equals that of a new table, whose copy's other rows are damage. A routed table's `TRUNCATE` after a rename looks like that of another, empty table.
