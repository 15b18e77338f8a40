# scale-r7-3: In a flood of skips in 4,000 shards, findings may be late if the stores saturate the auditor's cores

- IDs: scale-r7-3
- Severity: C
- Status: open, partly fixed
- Test: FloodPlanningTest, GroupListCodecTest, FailureReportTest, SettledBackupTest, JsonStreamsTest; `skips-at-peak.yaml`, which depends on timing
- Cases: none

Found by a model-run test of 04327ffc on separate machines, with 20 skips in each of 4,000 shards of a `max_applied` view at peak load. 3,384 were named after over 60 s on P2's clock, and 8 not before their repair.
2,089 findings stayed open for over 10 s after the repair, one for 97 s.

**Causes.** Reports, offers, backups and the leader's comparisons cost time for every open gap and failure, not for the changed ones, and much of it under the lock that queries and commits need.
Source agents were also [behind](scale-r7-4.md), and many failed requests were the testbed's own. [A flood in every shard](../flood-cost.md) has the measurements, each fix and its cost.

**Now.** `skips-at-peak.yaml` passed its one run on 15 machines at `8c51d7ff`: skips in 48.9 s at most, lone faults in 1.6 s at p99, no late closure, and 100.000% fresh. A second run, at `76f5ba56`, passed with 50.6 s and 2.4 s, which miss the goals of 50 s and 2 s.

**What remains.** On one machine it [fails three of three runs](../main-job-limits.md#the-flood-on-one-machine), mainly in the hot shard. A smaller flood on four saturated cores passed the checker in both runs of the final design, but one of them took 51.4 s for a skip, and 3.3 s at p99 for lone faults.
