# K53: an expired record with wrong content is called stale

- IDs: K53
- Status: open, reproduced
- Test: TtlTest.callsWrongContentOfAnExpiredRecordCorruptWhileItsHistoryIsKept

Known from a model-run review. It needs an earlier delete of the key in the history; the loss itself is reported.

**Cause.** An expired record is equivalent to an absent one, so the search for its version stops at that delete.

**Fix.** None yet. Calling every such record corrupt would turn a lagging copy without a watermark into a finding, so
the search must continue for an exact match.

**Cost.** None.
