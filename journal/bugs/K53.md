# K53: an expired record with wrong content is called stale

- IDs: K53
- Status: fixed
- Test: TtlTest.callsWrongContentOfAnExpiredRecordCorruptWhileItsHistoryIsKept

Known from a model-run review. It needs an earlier delete of the key in the history; the loss itself was reported.

**Cause.** An expired record is equivalent to an absent one, so the search for its version stopped at that delete, and
the match counted as an older version.

**Fix.** Such a record is an older version only if a version has its exact content, or one that is undecodable or below
the history floor may have it. A record without a position therefore stays `stale` once the history has dropped entries:
nobody can tell, and `corrupt` would turn lag into a finding.

**Cost.** One search of the key's versions per evaluation of such a record.
