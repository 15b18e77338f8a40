# lookups-r10-5: `wait --head` passes a stopped MySQL replica that lacks an added virtual column

- IDs: lookups-r10-5
- Severity: A
- Status: open
- Test: the fault case `wait-after-added-virtual-column`
- Cases: `wait-after-added-virtual-column`

Found by a model-run test of 3d0958bf. 04327ffc has it too. It is [record-r10-10](record-r10-10.md) for MySQL; a PostgreSQL standby fails the same wait, as it should.

- **Trigger:** `STOP REPLICA`, and then `ADD price int AS (id * 3) VIRTUAL` on the source
- **What happens:** The wait is verified. `SELECT *` has three columns on the source, and two on the replica
- **Promise:** `wait --head`: the copies hold everything that the source had committed before the call
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1, with a stored column
- **Cause:** Not traced. No hash changes, and the MySQL copy states no `PendingDdl`
