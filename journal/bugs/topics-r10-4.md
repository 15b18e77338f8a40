# topics-r10-4: A sink that keeps rows marked `__deleted` is still `MISSING` if the 4,096 records before the marker take over 4 s to read

- IDs: topics-r10-4
- Severity: B
- Status: open
- Test: none yet
- Cases: `marked-delete-after-large-records`

Found by a model-run test of 3d0958bf. 04327ffc has it too, so the fix of [L28](L28.md) is incomplete.

- **Trigger:** `soft_deletes` is unset, the view omits `__deleted`, and the records have 9 kB. The broker is 1 ms away.
- **What happens:** The intact sink is `MISSING` (`unexpected`). The agent logs "cannot read the offsets 104 to 4199 ... within PT4S".
- **Promise:** P2; `docs/connectors/kafka.md`: until `soft_deletes` is set, that sink is a `configuration_mismatch`.
- **Repeats:** 2 of 2, and once through the proxy without a delay. The control, with small records, passes.
- **Cause (the timeout is shown, the rest read):** `SurplusRows.listEarlierMarkers` uses the lookup consumer, which fetches 16 KiB at a time, under `RecordFetcher.SCAN_TIMEOUT`.
  `AlternativeCheck.checkSamples` only logs the failure, and the key becomes a finding. The scan of [L29](L29.md) timed out in the same way, in one run.
