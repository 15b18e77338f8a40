# L35: Lag is understated by 2 to 3 s on a starved machine

- IDs: L35
- Severity: C
- Status: fixed
- Test: LaggingCopyTest.understatesNoLagByTheDelayOfAReply
- Cases: none

Listed by a model-run review of 04327ffc, from `wrong_lag` in [a starved flood](lag-read-1.md) and in [the loss of a zone](../zone-loss.md).

**Cause.** Slow reads of the copy had been blamed. But the lag counts to the start of the read, which also dates the verdict, and the checker allows for that. The source agent dates a snapshot by its arrival,
so the copy agent subtracted the time in transit. It took the whole round trip for that, including the reply's wait for a starved process. In the simulation, a pause of 4 s turned a lag of 20 s into 15.9 s.

**Fix.** Each frame has the source agent's monotonic time, and each reply the time that it took for the snapshot's. The fastest frame of the last 30 to 60 s relates the two clocks, so only that frame's own delay is subtracted in excess.
The simulation now checks the lag of each `LAGGING` verdict from below too. Neither of the two original runs was repeated.

**Cost.** A few bytes per frame and reply.
