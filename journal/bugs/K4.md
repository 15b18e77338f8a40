# K4: after an upgrade from the first release, a lost record briefly counts as lag

- IDs: K4
- Status: fixed
- Test: UnclaimedCopyTest.callsASkipOverdueThatNoLaterWritePasses, ExplainTest.explainsNoLostRecordAsLateWithANewGapTable

Known from a model-run upgrade from 6105ff6, in a copy without a watermark.

**Cause.** That release has no gap table, so the new one does not know that the copy held the record, as in K37.

**Fix.** A new table calls the oldest pending record overdue in its first round, if its entry is older than
`gap_timeout`. It also remembers the head of that round. `explain` answers `record_overdue` for each pending entry up to that
head that is older than `gap_timeout`, unless the verified position has risen within that time. A younger entry counts as lag
until then, as any skip in such a copy does. The fault case is `loss-before-first-round`.

The former test demanded a gap for each such key, which would put a whole backlog into the table. Its replacement checks the
answer of `explain`.

**Cost.** If an applier is stalled when its copy agent starts, `explain` is `UNKNOWN` for the backlog of that moment until
the applier resumes. Later writes stay `LAGGING`. `FindGapResponse` has a new optional field.
