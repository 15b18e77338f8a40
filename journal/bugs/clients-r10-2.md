# clients-r10-2: An intact MySQL table is `UNKNOWN` for good if it has an index on a virtual column that depends on the time zone

- IDs: clients-r10-2
- Severity: C
- Status: fixed
- Test: `SecondaryIndexTest.acceptsIndexThatWasWrittenInAnotherTimeZone`
- Cases: `indexed-virtual-date`

Found by a model-run test of 18d487a9. 04327ffc does not have it, since it looks up no rows through indexes.

- **Trigger:** The servers' time zone is not UTC, and a virtual column such as `date(timestamp_column)` or `from_unixtime(n)` has an index.
- **What happens:** The table is `UNKNOWN` (`copy_unreadable`), with the advice to rebuild it. `CHECK TABLE` passes. `repair` of that table cannot confirm its result.
- **Promise:** V8: an intact copy is `CAUGHT_UP`.
- **Repeats:** 3 of 3. The control, with the servers in UTC, passes.
- **Cause (read):** The index holds the value that the writer's session computed. `IndexLookups` computes it again in a session in UTC, and looks that up.

**Fix.** An index is not looked up if one of its virtual columns is a `TIMESTAMP`, reads one, or calls `from_unixtime` or `unix_timestamp`, also through another virtual column (`TimeZoneDependence`).

**Cost.** Damage to such an index is not found, also on a server in UTC. The verdict's `unchecked_detail` names it.
