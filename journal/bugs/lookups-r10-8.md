# lookups-r10-8: An intact MySQL replica is `MISSING` until its next scrub, after the same write with `sql_log_bin = 0` on it and on the source

- IDs: lookups-r10-8
- Severity: B
- Status: open
- Test: the fault case `mysql-unlogged-write-on-both`
- Cases: `mysql-unlogged-write-on-both`

Found by a model-run test of 3d0958bf. 04327ffc has it too. [L18](L18.md) lists it as known by reading.

- **Trigger:** The same unlogged `UPDATE` runs on the source, and right after it on the replica
- **What happens:** A finding opens, and later closes as `repaired`. In a run with an update and an insert, both tables were `MISSING` from 3 s to 34 s
- **Promise:** P2: only a record that the copy lacks or has wrong is reported
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1, in which the copy logs its write
- **Cause:** Read. The source is re-read early, but nothing reads the copy's row again before a finding
