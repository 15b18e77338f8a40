# slots-4: a new scale of an unread column lost the history

- IDs: slots-4
- Status: fixed
- Test: RewriteTest.keepsHistoryThroughNewScaleOfColumnThatNoViewReads

Found by a model-run test. A lagging subscriber became `history_unavailable`.

**Cause.** The verification after a rewrite compared hashes of whole rows, and the new scale changes the text of each value.

**Fix.** If a rewrite changes a column's type or modifier, the follower discards those hashes. The verification then compares the views' fingerprints, as it does after a restart. A changed value that a view reads still requires a snapshot (`RewriteTest.findsValuesThatNewScaleHasRoundedOnlyInSource`).

**Cost.** A copy agent takes a snapshot instead of a verification after such a rewrite of its table.
