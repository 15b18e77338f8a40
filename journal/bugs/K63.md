# K63: a dead copy kept the history at its size limit

- IDs: K63
- Status: fixed
- Test: HistoryTrimmerTest.releasesHistoryOfSilentCopyOnlyAfterSizeLimitHasPassedIt

Found by a model-run review. While the view of a dead copy stayed configured, source agents kept `history_max_size` of history for good, and rewrote it with each checkpoint.

**Cause.** A copy's required position never expired.

**Fix.** It expires once the size limit has dropped entries above it, and the copy has had no round for 12 times `history_retention`. Until then the history must grow, because the copy may come back. The next round of the copy holds the history again.

**Cost.** A copy that returns after both conditions has more undecidable keys until it has caught up. After a restart of the source agent, the history grows to the limit once more.
