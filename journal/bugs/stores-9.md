# stores-9: one unreadable source table hid loss in the other shards of a merged copy

- IDs: stores-9
- Status: fixed
- Test: MovedRowVerdictTest.findsLostRowWhileOtherTableIsUnreadable

A model-run test took one table out of the publication, and deleted a row of another from the copy. No finding opened.

**Cause.** `RecordPlacer` skipped the round of every shard with a gap while any shard failed its lookup, since the key may have moved there.

**Fix.** No table explains the absence of another's row, so such a gap needs no answer from the others. A row with other content, and any
gap in a topic, still does.

**Cost.** None.
