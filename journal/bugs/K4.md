# K4: after an upgrade from the first release, a lost record briefly counts as lag

- IDs: K4
- Status: open, fixed for the status of a record that is older than `gap_timeout`
- Test: UnclaimedCopyTest.callsASkipOverdueThatNoLaterWritePasses, IndistinguishableHistoriesTest.explainsNoLostRecordAsLateWithANewGapTable (expected to fail)

Known from a model-run upgrade from 6105ff6, in a copy without a watermark.

**Cause.** That release has no gap table, so the new one does not know that the copy held the record, as in K37.

**Fix.** A new table calls the oldest pending record overdue in its first round, if its entry is older than
`gap_timeout`. `explain` still calls the other lost records `behind` until the inferred watermark passes them. They
cannot be told from the backlog of a stalled applier, for which `explain` promises `LAGGING`, so `UNKNOWN` was not
adopted.

**Cost.** None.
