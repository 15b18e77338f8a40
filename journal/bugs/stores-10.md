# stores-10: a flushed loss of a verified record is lag in a store without a WAL

- IDs: stores-10
- Status: fixed
- Test: DefaultSettingsTest.findsFlushedLossOfVerifiedRecordWithoutWal

Found by a model-run test of 73584b5f. The view turned `LAGGING`, and stayed so until another flush.

**Cause.** The watermark was withheld until enough flushes proved its writes visible, although an audit had already found them in the store.

**Fix.** The highest claimed position that a round has verified is a tentative watermark. Below it, a record that the copy held and lost is `MISSING`. It is in the checkpoint, and a rewind or another store withdraws it.

**Cost.** `CopySink` has a new default method, `getVerifiedPosition`.

A loss within one round of a record's first verification is still only `record_overdue`. The test once failed by that race, and now waits for that round.
