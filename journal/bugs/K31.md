# K31: unsearchable OpenSearch writes are taken for searchable

- IDs: K31
- Status: fixed
- Test: RefreshTest.claimsNoUnlistedWriteThatFollowsRefreshWithinOneRound

Found by a model-run review of the code, and reproduced on a real node. Lag can become a finding.

**Cause.** No API lists the segment that a force merge without a flush writes, and no search returns a delete. Deleted nested objects, or deleted documents of a merge, then look like the tombstone of the last operation. See indexes-2.

**Fix.** An operation that no search has returned now also needs a refresh that ended after the round before it (`RefreshTest.claimsNoUnlistedWriteThatNoRefreshHasFollowed`).

That left a refresh, the write and the force merge within one round. So the reader now also profiles a search for the last sequence number. Lucene rewrites the range to `MatchNoDocsQuery` unless a searched segment has such a point, and a tombstone has one. In that case the write is not claimed. Checked on OpenSearch 3.5; a cluster that refuses the profile, or does not rewrite the range, is judged by the counts alone.

Rejected: never trusting the counts, because an idle index whose last operation is a delete would then never report a skipped record (P2).

**Cost.** One search and one more incremental read whenever a replica becomes idle after a delete.
