# L37: While a Kafka replica is down, the rate of `DescribeQuorum` calls grows with the number of source agents

- IDs: L37
- Severity: D
- Status: open, partly fixed
- Test: StalledMetadataTest.sendsControllerNothingWhileAllReplicasAnswer, CheckBackoffTest

Listed by a model-run review of 04327ffc.

- **Trigger:** Many source agents on one Kafka cluster
- **What happens:** Their `DescribeQuorum` calls blocked a broker's forwarding queue at 160 agents. A backoff fixed that run, but the rate still grows with the agents
- **Promise:** No harm
- **Evidence:** `journal/zone-loss.md`

**Fix.** A reader [asks the controller](../kafka-leader-proof.md) only while a replica is silent. Up to 100 agents then send at most 50 queries a second together, and more agents one in 2 s each. 160 sent 320 a second, always.
With `topics`, each listing still sends one. No run with many agents was made.

[A model-run review](../test-review-verdicts.md) reopened this: the rate still grows while a replica is silent, and with each listing of `topics`.
