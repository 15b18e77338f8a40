# K21: without a watermark, a replay from before the history is corrupt

- IDs: K21
- Status: open, no fix found that keeps prompt findings for ordinary damage
- Test: IndistinguishableHistoriesTest.confirmsNoReplayOfAVersionFromBeforeTheHistory (expected to fail)

Known from a model-run test, and reproduced. A record with an old stored position already waits for `gap_timeout`.
With a watermark, seed 808789 shows the same for a worker that resumes below `history_max_size` as its gap times out.

**Cause.** A version that the history has dropped looks like content that the source never had.

**Fix.** None. To delay every `corrupt` finding by `gap_timeout` was rejected. A filter of dropped fingerprints was
considered, and not built: it grows with every write, and only delays the finding. A version from before the
installation has no fix: it equals a write by hand of the same content.

**Cost.** None.
