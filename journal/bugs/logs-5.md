# logs-5: the first pending insert after a TRUNCATE in another partition is MISSING if it has a truncated key

- IDs: logs-5
- Status: open, no fix tried
- Test: SharedPositionTest.confirmsNoPendingInsertOfTruncatedKeyUnderStoredWatermark (expected to fail)

Found by a model-run review of [logs-1](logs-1.md). A copy with a stored watermark applies the truncation, and then stalls.

**Cause.** The insert shares its offset with the truncation's delete of the same key, and replaces it in the history. No version then
explains why the copy lacks the row.
