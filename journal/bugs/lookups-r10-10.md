# lookups-r10-10: An intact MySQL table is `UNKNOWN` for good if it has an index on a virtual `DATETIME` from a text with an offset

- IDs: lookups-r10-10
- Severity: C
- Status: open
- Test: the fault case `indexed-json-time`
- Cases: `indexed-json-time`

Found by a model-run test of 3d0958bf. 18d487a9 has it too, and 04327ffc does not. It remains of [clients-r10-2](clients-r10-2.md).

- **Trigger:** The servers are not in UTC. The column `at datetime AS (document->>'$.at')` has an index, and values such as `2027-01-02T00:30:00+02:00`
- **What happens:** `UNKNOWN` (`copy_unreadable`), with the advice to rebuild the table. `CHECK TABLE` passes
- **Promise:** V8: an intact copy is `CAUGHT_UP`
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. MySQL converts such a text to the session's zone, which `TimeZoneDependence` does not know
