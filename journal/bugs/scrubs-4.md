# scrubs-4: the finding of a rebuilt auto-expanded replica stays open after a restart of the agent

- IDs: scrubs-4
- Status: fixed
- Test: ReplicaMergerTest.keepsRestoredDamageOnlyUntilReplicaIsReplaced

Found by a model-run test. A green, intact index stayed `MISSING` in the fault case `rebuilt-auto-expanded-replica`.

**Cause.** The checkpoint lacked the number of replicas that had disagreed, and 8a8c169a restored it as unbounded.

**Fix.** The checkpoint holds each divergence with its replica count.

**Cost.** The unreleased version 2 of the OpenSearch copy checkpoint has one more list for each shard.
