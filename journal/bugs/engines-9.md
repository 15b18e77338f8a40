# engines-9: a TOAST placeholder in an added partition made an intact row `corrupt`

- IDs: engines-9
- Status: open, the false finding is fixed, but the key is undecidable until it is written in full
- Test: DebeziumTopicCases.completesPlaceholderFromAnotherPartition, PlacementTest.showsOnlyUnexplainedRecordToLaterUndecodableVersion
- Failing cases: `toast-update-in-added-partition`

A model-run test found it. A key's first event in an added partition left a large column unchanged, and the old shard was `MISSING`.

**Cause.** `PartitionDecoder` searches only its own partition, so the event is undecodable. No version then matched the row, and the old
shard judged it too.

**Partial fix.** An undecodable version counts as a match for a stored record that no version explains. If it is the later one, it
overwrites the old shard's version, and only the new shard is `UNKNOWN` (`undecodable_record`).

**What remains.** The old partition has the value. A search by each partition's decoder would index the topic once per partition, whenever
a value is really gone. An index that all decoders share was not built.

**Cost.** None.
