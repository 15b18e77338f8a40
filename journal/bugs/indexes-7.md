# indexes-7: an idle index that rejects searches stays CAUGHT_UP

- IDs: indexes-7
- Status: fixed
- Test: IndexChangeTest.failsOnIdleIndexThatRejectsSearches

Found by a model-run test of 73584b5f. With `index.blocks.read`, the verdict stayed healthy for 42 s.

**Cause.** A round sent no search while the statistics were unchanged.

**Fix.** Each round fetches one hit from each replica.

**Cost.** One small search per replica and round, so a shard no longer becomes search-idle. `LargeIndexTest` expected none, and now expects exactly that one.
