# unlogged-insert-1: a row that is inserted on both the source and a copy without the source's log is `unexpected` until the source's re-read

- IDs: unlogged-insert-1
- Severity: B
- Status: open, partly fixed
- Test: UnreadKeyTest, UnreadKeysTest

Found by a model-run test of the [lookup before a finding](../source-verification.md). A round names a record by the hash of its key, and the source agent has never read this key, so it cannot look it up.
On MySQL, the update time of a table without logged writes usually starts the re-read first ([L18](L18.md)).

**Fix.** The copy agent delays the confirmation of an `unexpected` record whose key the source agent has never read (`UnreadKeys`). It finds the bytes of up to 32 such keys by a scan of the copy, and sends them with a new
session. The source agent looks them up like any other gap's. The delay is the trait `LATER_WRITE`, so the gap still ages, and other gaps are not delayed.

| Option | Assessment |
|---|---|
| The readers keep the keys of their latest writes | Not built. It adds work to each write, and misses rows that a snapshot or a re-read delivers |
| A re-read of the source before each such finding | Not built. It takes minutes at the read budget |
| A scan of the copy's keys | Chosen. The finding needs that scan anyway, for its name |

**Cost.** A true finding of this kind waits for the scan and about two more rounds, and at most 15 s for the scan. Its session starts again once. In one run with ten rows and rounds of 200 ms, the finding took 0.75 s.

**Limits,** as for every lookup that is not possible in time: a scan of over 15 s, a shorter `gap_timeout`, and further keys after the first 32 while the view-shard still has a gap. Joined views, keyless tables and copies whose records do not name their shards are not covered.

[A model-run review](../test-review-verdicts.md) reopened this: the false finding remains from the 33rd key on, after a scan of 15 s, and in joined and keyless views.
