# indexes-5: a reused _seq_no hides a wrong document

- IDs: indexes-5
- Status: fixed
- Test: IndexChangeTest.readsReplicaAgainUnderNewPrimaryTerm

Found by a model-run test of 73584b5f. Under `data_path`, a wrong document that replaced a lost one stayed `CAUGHT_UP`.

**Cause.** A restart was detected only by lower counters.

**Fix.** Each round reads the primary term of a replica's newest document. A higher term makes the reader read the replica again.

**Cost.** See indexes-7.
