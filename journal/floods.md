# A million gaps in one shard

[A flood in every shard](flood-cost.md) is another case.

**Problem.** `large-shard.yaml` failed the check for fresh verdicts. A round judged every gap again under the shard's
lock, at several cache misses each. Beyond half a million gaps that took over 3 s, so ingestion stopped and the other
views were refused. A flight recording ruled out the collector: its longest pause was 0.3 s.

Each row is one run on eight cores, which other work shared.

| Commit | Change | Fresh | Million records named | Slowest skip in another view | Flooded view expired |
|---|---|---|---|---|---|
| `b4ece83` | None | 97.8% | 16.8 s | 7.8 s | Not recorded |
| `d1719f7` | A round releases the lock every 20 ms | 100% | 11.6 s | 3.0 s | At least 4 times |
| `98d394a` | Also, a gap that neither side wrote is not looked up again | 100% | 7.1 s | 2.2 s | Never |

Releasing the lock is sound because each key is judged from one state of the source, and entries above the head were
always possible. A round is cancelled if the history is replaced, or trimmed past its copy.

A round still iterates over all gaps. Keeping unchanged gaps in a separate table, with incremental group bounds, would
remove that; it was not built. A read-write lock was rejected by reasoning: ingestion would still wait for the round.
