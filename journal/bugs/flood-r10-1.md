# flood-r10-1: On a saturated machine, one lag was overstated by 4 s

- IDs: flood-r10-1
- Severity: C
- Status: open
- Test: `skips-at-peak.yaml`; no expected failure, since no trigger is known
- Cases: none

Seen in one of three [model-run floods on one machine](../main-job-limits.md#the-flood-on-one-machine), in one of 16M samples: a verdict of age 1.2 s said `LAGGING` with 31.0 s, and the true lag was at most 27.3 s.
The load's writes took up to 9 s at p99. The run's logs were not kept, and the cause is not known.
