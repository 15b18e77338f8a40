# L36: The PostgreSQL role needs `REPLICATION`, which permits far more than auditing

- IDs: L36
- Severity: D
- Status: open; the server permits no fix that keeps P5
- Test: ServerSafetyTest.readsSourceWithoutReplicationAttribute (expected to fail)

Listed by a model-run review of 04327ffc.

- **Trigger:** The PostgreSQL role needs `REPLICATION`
- **What happens:** It can decode every table, drop idle slots and, with a `replication` line, copy the whole server
- **Promise:** Least privilege
- **State:** Documented (9cd503b9)
- **Evidence:** `docs/security.md`

**What was tried.** PostgreSQL 18 refuses a slot to a role without `REPLICATION`. The only way around is a `SECURITY DEFINER` function that polls one slot for one publication. A model-run prototype in SQL worked,
but each call decodes the WAL again from the slot's `restart_lsn`. At 5,000 writes/s, a poll took 29 ms at the median and up to 72 ms (100 polls, one run). Ten polls a second would take 0.3 of a server's core at a sixth of the
target load, so it was not built into the connector. The manual shows how `pg_hba.conf` rules out the base backup.
