# unlogged-insert-1: a row that is inserted on both the source and a copy without the source's log is `unexpected` until the source's re-read

- IDs: unlogged-insert-1
- Severity: B
- Status: open
- Test: SourceContinuityTest.blamesNoCopyForRowThatTheSourceHasGainedWithoutItsFeed (expected to fail)

Found by a model-run test of the [lookup before a finding](../source-verification.md). A round names a record by the hash of its key, and the source agent has never read this key, so it cannot look it up.
On MySQL, the update time of a table without logged writes usually starts the re-read first ([L18](L18.md)).

**Possible fix.** The copy agent names such keys only after the confirmation. It would have to name a sample before, and send the names with the next round.

That was not built. A name takes a scan of the copy's keys (`KeyNamer`), so each true `unexpected` finding would wait for it, instead of a second read. Without that delay, the readers would have to keep the keys of their latest writes.
