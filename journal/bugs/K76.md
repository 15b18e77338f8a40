# K76: scenarios can fail on busy cores

- IDs: K76
- Status: open, seen again; no fix tried
- Test: ScenarioIT on an overloaded machine; no expected failure, since it depends on CPU time

Found by model-run tests on one or two cores. At 13c9ece9, with a load average of 113 on 32 cores, five of `ScenarioIT`'s 16 tests failed:

| Scenario | Failure |
|---|---|
| `single-nodes` | The load generator achieved 626 of 800 writes/s |
| `network-faults` | 81.9% fresh |
| `floods` | 94.6% fresh, and 550 `finding_not_closed` ([K42](K42.md)) |
| `three-answers` | 99.6% fresh |
| `bit-flips` | 99.8% fresh |

**Cause.** The scenarios run real processes against limits in real time, with no reserved CPU. The testbed was starved too:
a fault fired up to 36 s late, and the source's write latency reached 33 s at p99. The limits are unchanged.
