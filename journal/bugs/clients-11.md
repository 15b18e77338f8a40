# clients-11: failures of catchup resolved alerts

- IDs: clients-11
- Status: fixed
- Test: catchup.rules.test.yml (run by TarballIT), MetricsScrapeTest.omitsFindingCountWhileFindingsAreRebuilt

Found by a model-run test of 73584b5f. A dead monitor resolved `CatchupRecordOverdue`, a dead agent `CatchupLagging`, and a rebuild `CatchupMissing`.

**Cause.** An absent series counted as the end of its condition. Only the incident rule repeated its result, and only without a quorum.

**Fix.** Every alert reads a rule that repeats its result until a monitor has evidence for that view, host or node. The finding counts are absent during a rebuild.

**Cost.** More recording rules. An alert with `*` can outlast its cause while catchup has failed elsewhere.
