# truth-r4-6: damage to a late key restarts its gap's age if the history has lost its newer versions

- IDs: truth-r4-6
- Severity: C
- Status: impossible to fix
- Test: SimulationTest.failsToTellDamageToALateKeyFromProgress (expected to fail)

Found by the simulation, seeds 50041462 and 50075768. The applier drops every write of a key. Before the gap is confirmed, the source agents lose those entries, and
the record is damaged. The finding then comes up to `gap_timeout` after the damage, which is over 60 s after the skip. The status is not healthy meanwhile.

**Cause.** The new content counts as a newer version, so the age restarts: in the first seed by its stored position, which lies in the dropped part of the history, and in the
second because the trimmed log does not name the key's versions.

**Proof.** A key has lacked an entry for 30 s, and no agent has its next versions. Then its record changes. History A: a slow worker has applied one of those versions, so the age restarts,
and a finding within the next 45 s would blame lag. History B: somebody has written wrong content, so P2 demands a finding within 30 s. The agents, the log and the copy's feed are equal in both.
The fourth exception now states this pair. The checker still fails these seeds.

Seed 50041462 now takes another course, and passes. Seeds 80014004 and 80035112 showed the pair at 6106ceb5, with a table rewrite within a round of the damage.

**Cost.** None.
