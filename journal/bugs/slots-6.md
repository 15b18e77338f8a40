# slots-6: The history is lost if every source agent is stopped during both an `ADD COLUMN ... DEFAULT` and a rewrite of the table

- IDs: slots-6
- Status: open; the rest is impossible to fix in general, and gives `UNKNOWN`
- Test: SlotCleanupTest.requestsCheckpointsUntilOneHasNewInitialValue, DowntimeHistoryTest.answersUnknownForColumnAddedAndRewrittenWhileAgentsAreStopped
- Cases: none

Found by a model-run test. A lagging subscriber became `history_unavailable`.

**Cause.** The initial value was in neither the checkpoint nor the catalog.

**Fix.** A table with a durable slot requests checkpoints until one has its present initial values. An agent that was stopped during both statements, or crashes before that checkpoint ends, cannot read the value anywhere on the server. It still takes a snapshot, and a copy that needs the history is audited by its peer.

**Cost.** One checkpoint per added column with a default.

**Rejected.** Taking the column's present default as its initial value is right for this case, and wrong for `ADD COLUMN`, `SET DEFAULT` and a rewrite, which keeps the history today.

**Two truths.** While no agent runs, a table gets `ADD c int DEFAULT 5`, or else `ADD c int DEFAULT 7` and `SET DEFAULT 5`. Then each row is updated to `c = 9`, and the table is rewritten. The catalog, the rows and the feed are
the same in both, without `REPLICA IDENTITY FULL`. A copy that is behind the updates and holds 5 is intact in the first, and corrupt in the second. Only a row that was not updated could tell the value; that inference was not built.
