# record-r8-5: If a monitor's clock steps ahead, the incident history states an outage of the monitors that never happened

- IDs: record-r8-5
- Severity: B
- Status: fixed
- Test: IncidentClockTest
- Cases: `leader-clock-invents-outage`

Found by a model-run test of 0cac0bed.

- **Trigger:** The only monitor's wall clock is 10 minutes ahead for 12 s. The clock is set with libfaketime, without which the cases are skipped
- **What happens:** `/incidents?since=1h` has a `no_quorum` incident of 10 minutes, which ends in the future: "the monitors were down or had no quorum". In a load with skewed monitors, two incidents also ended before their onsets
- **Promise:** HI5, V5
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. `IncidentSample.takeSample` subtracts the wall time of the last sample from that of this one. By reading, a change of the leader between skewed monitors does the same, and a step of over 30 days deletes all ended incidents (`IncidentHistory.applyUpdate`)

**Fix.** No interruption is recorded while this monitor has applied a sample within the last minute of its monotonic clock, other than in a replay. No incident ends before its onset.

**What remains.** The times of the history are still those of the leaders' clocks, but a step deletes nothing ([remainder-r8-16](remainder-r8-16.md)).
