# record-r10-7: After the address of a PostgreSQL source or copy moves to another server, the agents audit the former one, and say `CAUGHT_UP`

- IDs: record-r10-7
- Severity: A
- Status: open
- Test: none yet
- Cases: `postgresql-switched-source-address`, `postgresql-switched-copy-address`

Found by a model-run test of 18d487a9.

- **Trigger:** A `url` names a DNS name or a load balancer. New connections go to a promoted standby, or to another subscriber. The former server stays up, and keeps its connections. The tables are selected by `tables`
- **What happens:** `CAUGHT_UP` for the 100 and 130 s observed, although the copy lacks a row. Every `wait --head` passes
- **Promise:** P1, P2, P3
- **Repeats (failed/run; controls passed/run):** 2/2 for the source and 1/1 for the copy; 2/2
- **Cause:** Read. Nothing compares a session with the server that a new connection reaches. `ScanConnections` keeps the scrub's connection too, which is why `switched-address`, with one `table`, passes. It is [connectors-r8-2](connectors-r8-2.md) for PostgreSQL
