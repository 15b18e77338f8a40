# overload-r9-1: While all source agents lack CPU time, verdicts are stale, and a hot shard's skips can be named after over 60 s

- IDs: overload-r9-1
- Severity: C
- Status: open
- Test: `slow-agents.yaml`; no expected failure, since it depends on CPU time
- Cases: none

Model-run, at peak load on separate machines, with all source agents held to half of their CPU time for 60 s. No verdict was wrong. The hot shard, with over 30,000 writes/s, had none that was fresh until well after the limit had ended,
where the goal is 2 s. [The runs](../main-job-limits.md) have the figures. The catch-up of one hot partition has not been profiled.
