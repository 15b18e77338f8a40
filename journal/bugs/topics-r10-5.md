# topics-r10-5: A sink that has applied a key's insert and its delete from another Kafka partition is `LAGGING` until its group commits

- IDs: topics-r10-5
- Severity: C
- Status: open
- Test: none yet
- Cases: `lag-after-applied-move`

Found by a model-run test of 3d0958bf. It is a regression: 04327ffc passes the case.

- **Trigger:** The sink applies an insert of partition 0, and 2 s later the key's tombstone of partition 1. Its group has yet to commit, which a Kafka Connect sink does once a minute by default.
- **What happens:** Partition 0 becomes `LAGGING`, and `wait --head` does not pass. Both end with the commit.
- **Promise:** V8: an idle, intact copy has no lag.
- **Repeats:** 2 of 2, and twice in an earlier form that also ran the wait. The control, with both records in one partition, stays `CAUGHT_UP`.
- **Cause (read):** The fix of [record-r10-4](record-r10-4.md) (832dbc42). `OrderedMerge.listOpenEntries` counts the insert as pending until the watermark passes it, although the copy has held that row.
