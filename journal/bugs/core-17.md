# core-17: reloads of history_max_size were ignored

- IDs: core-17
- Status: fixed
- Test: ReloadTest.keepsHistoryWithinRaisedSizeLimit

Found by a model-run test of 73584b5f. History was dropped at the old limit.

**Cause.** `SourceReplica` kept the `audit` section of its start, so `history_retention` and `round_interval` were ignored too.

**Fix.** Its parts read the present section.

**Cost.** A lowered limit trims the history, but returns the mapped files only at a restart.
