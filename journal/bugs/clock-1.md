# clock-1: a forward step of a wall clock expires fresh evidence

- IDs: clock-1
- Status: fixed
- Test: VerdictTest.keepsDateOfEvidenceWhenAgentsClockStepsForward; for a monitor's clock only `node-faults.yaml`

Found by a model-run test with `network-faults.yaml`, which failed on 12 `evidence_expired` verdicts after a step of 10 minutes.

**Cause.** The fix of K13 takes each forward step for a suspension.

**Fix.** A monitor keeps its own date for an agent's evidence if that refutes the stated age. After a step of its own clock, its reads wait for the next collection.

**Cost.** Reads in the second after such a step take 1 s longer. With a `round_interval` above 2 s they can still be `UNKNOWN` once.
