# K50: damage in a copy that is behind the history is no finding until it catches up

- IDs: K50
- Status: impossible to fix; the answer is `UNKNOWN`
- Test: IndistinguishableHistoriesTest.callsDamageBehindTheSnapshotUndecidableUntilTheWatermarkReachesIt; expected to fail: IndistinguishableHistoriesTest.confirmsDamageInACopyThatIsBehindTheSnapshot

Known from model-run tests. The review's proof was checked again.

**Cause.** No source agent has the versions between the copy's watermark and the snapshot.

**Fix.** None. History A: the source had the held content at the watermark, and overwrote or deleted it before the
snapshot. History B: the content is damage. Snapshot and copy are equal. The key is listed as undecidable, and the
status is `UNKNOWN`.

**Other sources of those versions,** assessed and not built. A subscriber's slot keeps them, but a copy of it would have to decode the subscriber's whole backlog, and other watermarks name no slot.
A Kafka topic is read from its start, so it has such versions only if `history_max_size` has cut the history. The [search](../replay-search.md) would then run for every pending key of a copy that is already too far behind.

**Cost.** None.
