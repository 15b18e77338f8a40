# K94: Lucene damage that names no document blocks other findings

- IDs: K94
- Status: open, no fix tried in code, because auditing such a shard could close true findings
- Test: DamagedSegmentTest.auditsOtherSegmentsDespiteUnattributedDamage

Listed by a model-run review of the code. Each shard with a document in the damaged segment is `UNKNOWN` (`copy_unreadable`), and a wrong record in another segment opens no finding.

**Cause.** `UNKNOWN` is right for that segment's documents. But the reader can only withhold a whole shard's round.

**Fix.** None. If the shard were audited, the documents that an earlier flip had named would look intact once further damage defeats the attribution, and their finding would close without a repair (P4). A fix needs rows that are undecidable on the copy's side.

**Cost.** None.
