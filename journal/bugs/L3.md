# L3: On starved cores, an `unexpected` finding once counted intact records after a broker's failover

- IDs: L3
- Severity: B
- Status: open, probably fixed
- Test: StalledMetadataTest.statesNoHeadOfFormerLeader, MetadataProgressTest.takesOffsetAsAppliedOnlyOnceBrokerStatesAnother

Listed by a model-run review of 04327ffc.

- **Trigger:** Starved cores, source failovers
- **What happens:** An `unexpected` finding counted 40 records, of which the checker accepted one; probably a deposed broker's stale head
- **Promise:** P2, P3
- **Evidence:** `journal/unconfirmed-leads.md`

**Fix.** The suspected cause is gone: a head is [dated by a proof](../kafka-leader-proof.md), which a broker that has yet to apply its deposition cannot give. The finding was seen once and never repeated,
so that this was its cause is not shown.

[A model-run review](../test-review-verdicts.md) reopened this: the finding was never reproduced, so its cause is a guess.
