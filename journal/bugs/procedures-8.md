# procedures-8: a table that was added through another publication ended the other tables' history

- IDs: procedures-8
- Status: fixed
- Test: SlotCleanupTest.continuesHistoryWhenAddedTableNeedsAnotherPublication

Found by a model-run test of the fix of procedures-5. A copy that was behind became `history_unavailable` until it caught up.

**Cause.** The reader chose the publication with the most tables at once. It cannot resume under that one, which may have omitted changes after the resume point.

**Fix.** With a durable slot, it resumes under the former publication. It changes over once it has delivered every transaction that was open when it saw the new one (`PublicationSwitch`). The former publication must exist until then.

**Cost.** The added table waits for those transactions, and the reader connects once more.
