# regressions-1: after DDL on an idle table, a loss was no finding

- IDs: regressions-1
- Status: fixed
- Test: UnloggedChangeCheckTest; the fault cases `loss-after-ddl` and `repair-after-ddl`, with their variants `-wrong-row`

Found by a model-run test of an unreleased fix. The view stayed `history_unavailable` until a later write.

**Cause.** The fix of postgresql-19 refused the whole round until the watermark passed the DDL, and the watermark of an idle table may never do so.

**Fix.** `UnloggedChangeCheck` decides for each key. A changed column excuses no absent or extra record, unless the filter, `rows` or `ttl` may read it. No DDL excuses a record that has matched the changed source under the present watermark; if the whole copy has, its gap table keeps that fact. An excused key is undecidable, so other keys are judged, and open findings stay `MISSING` and close when they are repaired.

A record that has differed ever since the DDL stays undecidable: a copy that has stopped just before the DDL looks the same.

**Cost.** Beside such a record, the matches of other keys are kept only in the source agent's memory, and only if fewer than 4,096 keys differ.
