# clients-r10-3: `repair` corrupts a MySQL index whose expression depends on the time zone, and exits with 0

- IDs: clients-r10-3
- Severity: A
- Status: fixed
- Test: `MysqlRepairTest.refusesIndexThatDependsOnTheTimeZone`
- Cases: `repair-functional-index`

Found by a model-run test of 18d487a9. 04327ffc has it too.

- **Trigger:** The servers' time zone is not UTC, and the table has an index on `date(timestamp_column)`, as a functional key part or a virtual column.
- **What happens:** A query through the index misses the inserted row, the deleted row's entry stays, and `CHECK TABLE` says `Corrupt`. With a functional index the command exits with 0, and the view is `CAUGHT_UP`.
  With a stored column, the row is skipped instead, although an ordinary client could write it.
- **Promise:** `docs/repair.md`: exit code 0 means correct records; P1.
- **Repeats:** 2 of 2. The control, with the servers in UTC, passes.
- **Cause (read):** The writer's session is in UTC, and InnoDB computes the entries that it inserts and removes in the session's zone.

**Fix.** `repair` refuses a table whose copy has such an index, and names the index.

**Options not built.** Writing in the server's default zone would corrupt the index of an application that sets UTC, which worked before. Refusing only on a server outside of UTC
would leave that of an application which sets its own zone. No catalog records the zone of an entry.

**Cost.** The refusal also applies where everything runs in UTC. A row whose stored column differs in UTC is still skipped, which damages nothing.
