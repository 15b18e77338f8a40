# K61: a snapshot near the WAL limit exceeds its read budget

- IDs: K61
- Status: open, no fix tried
- Test: PacedReadTest.keepsTheBudgetWhileTheSlotRetainsWal

Found by a model-run review of the code.

**Cause.** The changes during a scan are applied only after it, so the slot retains them. `SnapshotPacer` exceeds the budget, because a large table would otherwise lose its slot in every attempt.

**Fix.** None. Spooling the feed on the agent was considered, but only moves the limit to its disk. A fix must apply the feed during the scan, and skip each scanned row that the feed has written.

**Cost.** None.
