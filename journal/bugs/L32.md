# L32: After a MySQL failover, a starting agent's watermark stays too low until the copy passes that binlog file

- IDs: L32
- Severity: C
- Status: fixed
- Test: GtidWatermarkTest.readsOrderOfTransactionsThatPrecedeItsStart

Listed by a model-run review of 04327ffc.

- **Trigger:** A MySQL copy's agent starts while the copy is behind, in a binlog file with several UUIDs, as after a failover
- **What happens:** The watermark stays too low, and damage unnamed, until the copy passes that file
- **Promise:** P2
- **State:** Documented (0820ad12)
- **Evidence:** `docs/connectors/mysql.md`

**Fix.** If a copy stays for 2 s between two known sets of the source that differ in several origins, its reader streams the source's binlog from the first (`BinlogOrder`). It stops at the first transaction that the copy lacks, and continues when the copy has it.

| Option | Assessment |
|---|---|
| Request only the first and the last GTID of each origin | Not built. It sends little, but proves nothing if origins alternate |
| Read the file in order | Chosen. It is exact |

**Cost.** One more binlog stream on the source, over at most one file, read for 10 ms in each poll, and opened at most every 30 s. The time for a file of 1 GiB was not measured. `verify` does not do this.
