# postgresql-5: asynchronous commits of a sink get false findings

- IDs: postgresql-5
- Status: fixed
- Test: WriteVisibilityTest.waitsUntilTheFeedPassesTheInsertPosition

Found by a model-run test of 73584b5f. A sink with `synchronous_commit = off` and a `query` watermark had short `absent` findings.

**Cause.** The watermark included commits that were visible but not flushed, which the feed does not have.

**Fix.** An external watermark counts once the feed has passed the insert position that was read after it, or if no transaction has ended since one that counts.

**Cost.** The watermark of a busy copy may count one round later.
