# K5: a skip without a watermark counts as lag for good

- IDs: K5
- Status: fixed
- Test: UnclaimedCopyTest.callsASkipOverdueThatNoLaterWritePasses

Known from the simulation.

**Cause.** A gap exists only below the inferred watermark, which needs later writes to pass a skip.

**Fix.** A skip and a stall look the same, so `StallTimer` makes the oldest pending key `record_overdue` once the verified position
has stood below a pending entry for `gap_timeout`. The simulation rejects `LAGGING` there.

**Cost.** A stalled or batch applier without a watermark is `UNKNOWN` instead of `LAGGING`.
