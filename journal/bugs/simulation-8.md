# simulation-8: a restart makes a lagging copy without a watermark overdue too early

- IDs: simulation-8
- Status: open, no fix tried
- Test: SimulationTest.keepsLastRiseThroughRestart (expected to fail)

Found by a [model-run review](../test-review.md) of the simulation's `StallClock`, in seeds 4192, 516556, 526158, 527974, 544362,
553229 and 559418. In 4192 the verified position rose at 16 s, the copy agent restarted at 28 s, and the status was `record_overdue`
at 46 s. It should have been `LAGGING` until 61 s.

**Cause.** `StallTimer` is in neither the checkpoint nor the backup, so a restored gap table dates a stall by the lag alone.

**Fix.** None. The table would have to store the verified position and the age of its last rise.

**Cost.** None.
