# operations-3: the slot of a revoked source agent stays if its peer restarts

- IDs: operations-3
- Status: fixed
- Test: RemovedAgentTest.retriesDropOfDurableReaderAfterRestart

Found by a model-run test of the revocation procedure.

**Cause.** An active slot cannot be dropped, and the peer kept the pending drop only in memory.

**Fix.** The peer records it in `removed-readers` in its data directory.

**Cost.** One small file per pending drop. A removal that no running source agent reloads still needs `release-agent`.
