# L33: A broker's first segment that is lost while it and its agent are down is `UNKNOWN` instead of `MISSING`

- IDs: L33
- Severity: C
- Status: open; no fix is possible without a false `MISSING`
- Test: KafkaPipelineTest.findsFirstSegmentThatWasLostWhileAgentAndBrokerWereDown (expected to fail)

Listed by a model-run review of 04327ffc.

- **Trigger:** A broker's first segment is lost while it and its agent are down, as in a reboot
- **What happens:** `UNKNOWN`; it was `MISSING`
- **Promise:** P2
- **State:** Documented (a00d0dd0); test weakened
- **Evidence:** `journal/bugs/faults-r5-2.md`

**Proof.** In one history the segment is lost while the machine is down, and the broker records the new start when it returns. In the other, `retention.ms` is lowered and raised while the agent is down, and only this broker applies it
([faults-r5-2](faults-r5-2.md)). The partition's directory, the leader's log and the present configuration are equal, since a starting broker also deletes the lost segment's indexes. The answer is `UNKNOWN`, with both causes and the remedy.
Only the cluster's metadata log may still hold the change of the configuration. It is no interface of Kafka, and its lack of a record proves nothing once a snapshot has replaced it. No attempt was built.
