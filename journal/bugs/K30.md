# K30: after an unclean election, a new source agent called lag a loss

- IDs: K30
- Status: fixed
- Test: UnnoticedTruncationTest.takesNewEntriesBelowTheOldWatermarkForLag

A model-run review found it. A source agent with neither a checkpoint nor a peer gives a truncated log the ID of the old history. A copy
without a watermark then seemed to have held, and lost, the new entries below its old verified position.

**Cause.** An equal history ID counted as proof that a gap table's positions are of the same log.

**Fix.** Each evaluation names a recent entry by position, key and fingerprint. The gap table saves this anchor, and each new session checks
it against the source agent's log (`LogAnchors`). If the log contradicts it, the inferred watermark and the verified position are forgotten,
as after a rewind. Findings stay open, so a wrong alarm closes none. A stored watermark is the copy's own claim, and is kept.
The fault case is `unnoticed-unclean-election`. The simulation has no such fault. [logs-2](logs-2.md) extends the check to dropped deletes.

A history ID from the leader epoch was rejected: every clean election would start a new history for an agent that lost its disk.

The check sees nothing if the new log has the same record at that offset, or if compaction has removed whatever was there.

**Cost.** About 40 bytes per evaluation, and 32 per saved table, whose format has a new flag. Tables without an anchor open as before.
