# Unconfirmed leads

Model-run tests saw each of these once, without a control. They have no ID.

- **A false `unexpected` that outlasts the lag.** A source agent of 73584b5f served a current copy agent of a shared copy, with a `gap_timeout`
  of 10 s. A key was written in partition 1, deleted in 2, and then written and deleted in 1, and the last two entries were applied together.
  Its shard was still `MISSING` 20 s after the applier had caught up. `OverwriteTracker.selectHolders` may keep showing the overwritten version.
- **A lag that includes idle time.** A copy with a stored watermark applied a `TRUNCATE` from partition 0. Partition 1 got the truncated keys
  again, and the applier stalled. After 18 s, `lag_seconds` was 23.3, and 37.0 with a restart. See `LagMeter.skipAppliedDeletes`.
- **Simulation seeds 101726 and 102468** break `STATUS_UNKNOWN_HAS_CAUSE`, before and after the fixes of the area `journeys`.
- **The fault case `fenced-primary`** passed twice while it saw only `no_quorum`, so it may prove nothing.
