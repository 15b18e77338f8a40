# record-r10-3: `wait --head` passes a sink that lacks a committed Kafka transaction whose marker is late

- IDs: record-r10-3
- Severity: A
- Status: open
- Test: none yet
- Cases: `wait-before-commit-marker`

Found by a model-run test of 18d487a9.

- **Trigger:** `commitTransaction` returns while the coordinator cannot reach the partition's leader. Kafka acknowledges a commit before it writes the markers
- **What happens:** The wait is verified, also 7 s after the commit, although no sink can have the records
- **Promise:** `wait --head`: the copies hold everything that the source had committed before the call
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1. Without the fault, 0 of 30 waits passed
- **Cause:** Read. A wait counts only the committed entries that the partition shows (`PendingLog`). There, a commit that awaits its marker is an open transaction
