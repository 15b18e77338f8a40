# K31: unsearchable OpenSearch writes are taken for searchable

- IDs: K31
- Status: open, narrowed twice; no statistic tells the remaining case from a searchable delete
- Test: RefreshTest.claimsNoUnlistedWriteThatFollowsRefreshWithinOneRound

Found by a model-run review of the code, and reproduced on a real node. Lag can become a finding.

**Cause.** No API lists the segment that a force merge without a flush writes, and no search returns a delete. Deleted nested objects, or deleted documents of a merge, then look like the tombstone of the last operation. See indexes-2.

**Fix.** An operation that no search has returned now also needs a refresh that ended after the round before it (`RefreshTest.claimsNoUnlistedWriteThatNoRefreshHasFollowed`).

**What remains.** A refresh, the write and that force merge all fall between two rounds or before the first, the counts are inflated, and no refresh follows. The finding closes with the next refresh. Rejected: never trusting the counts, because an idle index whose last operation is a delete would then never report a skipped record (P2).

**Cost.** None beyond indexes-2.
