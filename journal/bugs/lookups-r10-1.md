# lookups-r10-1: `wait --head` passes a MySQL copy that lacks a commit, right after the source's address has moved to a replica that was behind

- IDs: lookups-r10-1
- Severity: A
- Status: open
- Test: the fault case `wait-after-lossy-address-move`
- Cases: `wait-after-lossy-address-move`

Found by a model-run test of 3d0958bf. 04327ffc has it too. It remains of [record-r10-2](record-r10-2.md), whose fix was meant to cover a moved address.

- **Trigger:** The source's one address moves to a promoted replica, which commits a row. The former primary stays up, and has three transactions that the replica lacks. The copy follows the former one. The wait begins at once
- **What happens:** The wait is verified, and the copy lacks the row
- **Promise:** `wait --head`: the copies hold everything that the source had committed before the call
- **Repeats (failed/run; controls passed/run):** 2/2; 2/2
- **Cause:** Read. `PrimaryProbe` returns only the new server's number of GTIDs, and does not compare that server with the reader's. The reader stays on the former one for up to 5 s, and its position is higher. PostgreSQL refused the same wait
