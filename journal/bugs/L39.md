# L39: At peak load, a hot shard's verdicts can be stale for 14 to 36 s as the load starts

- IDs: L39
- Severity: E
- Status: open
- Test: none yet

Listed by a model-run review of 04327ffc.

- **Trigger:** Peak load with failures; a hot shard as the load starts
- **What happens:** 99.68% fresh; one shard stale for 14 s or 36 s, cause not isolated
- **Promise:** Freshness
- **State:** Open
- **Evidence:** Entry; `journal/store-stalls.md`

The hot shard's replicas in `kafka-log` were decoded by one thread, which [could not keep up](../kafka-log-connector.md#freshness-at-peak-load) on a saturated machine; several now hash it.
The other views were not isolated. In the first 40 s of a model-run load, three quarters of the source loops' samples were in rounds, and a twentieth in appending entries.
