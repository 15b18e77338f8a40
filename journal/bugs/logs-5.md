# logs-5: the first pending insert after a TRUNCATE in another partition is MISSING if it has a truncated key

- IDs: logs-5
- Status: fixed
- Test: SharedPositionTest.confirmsNoPendingInsertOfTruncatedKeyUnderStoredWatermark

Found by a model-run review of [logs-1](logs-1.md). A copy with a stored watermark applies the truncation, and then stalls.
The fault case is `reinsert-after-truncation`.

**Cause.** The insert shares its offset with the truncation's delete of the same key, and replaces it in the history. No version then
explains why the copy lacks the row.

**Fix.** The history keeps both entries, so the absent row is correct until the watermark reaches the insert. A source with snapshots, such
as PostgreSQL, still keeps one: its writes at one position are one transaction.

**Cost.** One more entry per truncation and partition. No format changed.
