# engines-3: the restart of an OpenSearch node closes the finding of its replica

- IDs: engines-3
- Status: open, fixed unless the copy agent starts without a checkpoint of the damage while that node is down
- Test: ReplicaMergerTest.keepsDamageOfAbsentReplicaUntilRewrite, ReplicaMergerTest.keepsDamageOfAbsentReplicaWithoutCheckpoint
- Failing cases: none

Found by a model-run test. The finding closed as `repaired` and lost its note, and the node then served the same corrupt document.

**Cause.** The agreement of the started replicas was taken for the agreement of all.

**Fix.** `ReplicaMerger` remembers each divergence, also through a checkpoint. The row stays damaged until the document has a newer version, or as many replicas agree as had disagreed, or as are configured. The fault case is `replica-restart-closes-finding`.

**What remains.** A reader without that memory, as above 3M documents or after a lost disk, does not know the open findings. Refusing every shard that lacks a replica would leave a yellow cluster without verdicts.

**Cost.** A delete repairs such a document only once the replica is back or replaced.
