# K43: on a starved machine, findings can take over 60 s

- IDs: K43
- Status: open, not rerun on one core; no fix tried
- Test: `network-faults.yaml` and `bit-flips.yaml` on one core; no expected failure, since it depends on CPU time

Found by model-run scenarios on one core, in which 3 and 4 gaps were named late. At peak load one took 61 s.

**Cause.** Not established. `gap_timeout` (45 s) and `scrub_period` (40 s) leave 15 and 20 s for late rounds and the commit.

On an [overloaded machine](K76.md), both scenarios have since named every gap in time, the slowest after 20.4 and 36.6 s.

At 92541931, one model-run `bit-flips.yaml` passed on four cores that it shared with unit tests: no late closure, and the slowest flip after 21.5 s. With a copy agent and two monitors held to 20 to 30% of their CPU time, another scenario at 2a0e1572 named a flip after 60.1 s, which includes an outage.
