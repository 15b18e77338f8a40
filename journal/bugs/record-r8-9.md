# record-r8-9: A source agent that resumes just as a deposed Kafka leader regains the controller trusts its old head, so `wait --head` passes a copy that lacks committed records

- IDs: record-r8-9
- Severity: A
- Status: fixed
- Test: MetadataProgressTest, StalledMetadataTest.statesNoHeadOfFormerLeader
- Cases: none

Found by a model-run test of 0cac0bed.

- **Trigger:** The only source agent gets `SIGSTOP`. The leader is cut off and replaced, and the new one commits 10 records. The network heals, and the agent gets `SIGCONT` at once
- **What happens:** `wait/head` says `verified`, and the verdict is `CAUGHT_UP` with the old head and an age of 0.2 s. In one sampled attempt, the head was right about 1 s later
- **Promise:** W1, P3, V1
- **Repeats (failed/run; controls passed/run):** 3/3, in attempts 8, 1 and 1 of 8; 1/1, with 8 attempts in which the agent resumes 3 s later. It is a race, so the case may pass by chance
- **Cause:** Read. `ControllerLease.java:49` adds the recovery period only after a failed check. A lease that lapsed without checks is valid again at the first answer, before the broker has fetched the election. A check of the broker's own metadata offset or fetch age would cover record-r8-3 too

Since the fix of [record-r8-3](record-r8-3.md), a check renews the lease only once the broker has fetched all metadata, and `lapsed-lease` passed its eight attempts in one run.
By reading, the time between that fetch and the broker's applying the election was still uncovered.

**Fix.** Each lease that does not continue an earlier one, including the first, begins a third of its duration after its check: 2 s with the defaults, as after a failed check. The other replicas
confirm each head meanwhile. That is a margin, not a proof: no request shows a client how far a broker has applied the metadata, so a broker that takes longer is still believed ([L24](L24.md)).

**Cost.** One fetch from each other replica for each read in the first 2 s of a reader. While a replica is down, the first head after a lapse is 2 s later. A reader that has met such a replica waits
for the lease to begin; otherwise one whose reads are further apart than a lease would never get a head.

The lease has since been replaced by [a proof](../kafka-leader-proof.md).
