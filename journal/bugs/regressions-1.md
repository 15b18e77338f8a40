# regressions-1: after DDL on an idle table, a loss was no finding

- IDs: regressions-1
- Status: open, fixed for absent and extra records
- Test: the fault cases `loss-after-ddl` and `repair-after-ddl`
- Failing cases: none

Found by a model-run test of an unreleased fix. The view stayed `history_unavailable` until a later write.

**Cause.** The fix of postgresql-19 refuses to judge any difference until the watermark passes the DDL, and the watermark of an idle table may never do so.

**Fix.** A changed column no longer excuses absent or extra records, unless the filter, `rows` or `ttl` may read it. A wrong record still waits for the watermark, as does any difference after a partition was attached or truncated.

**Cost.** None.
