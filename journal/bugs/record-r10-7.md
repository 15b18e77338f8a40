# record-r10-7: After the address of a PostgreSQL source or copy moves to another server, the agents audit the former one, and say `CAUGHT_UP`

- IDs: record-r10-7
- Severity: A
- Status: fixed
- Test: ReplacedServerTest; the fault cases `postgresql-switched-source-address` and `postgresql-switched-copy-address`
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A `url` names a DNS name or a load balancer. New connections go to a promoted standby, or to another subscriber. The former server stays up, and keeps its connections. The tables are selected by `tables`
- **What happens:** `CAUGHT_UP` for the 100 and 130 s observed, although the copy lacks a row. Every `wait --head` passes
- **Promise:** P1, P2, P3
- **Repeats (failed/run; controls passed/run):** 2/2 for the source and 1/1 for the copy; 2/2
- **Cause:** Read. Nothing compares a session with the server that a new connection reaches. `ScanConnections` keeps the scrub's connection too, which is why `switched-address`, with one `table`, passes. It is [connectors-r8-2](connectors-r8-2.md) for PostgreSQL

**Fix.** Each new connection reads the server's start time. `AddressCheck` ends a session whose server differs from the one that the last connection to its address has reached, and opens such a
connection if there has been none for 5 s. That covers sources, `standby_url`, copies, watermarks and the listing of tables. A wait's own connection counts too, and for 3 s after a change it states no bound,
since a verdict may still rest on the former server.

**Cost.** Two more statements for each connection, and one login every 5 s for each URL with one host; with several, the probes every 3 s serve. The effect on P5 was not measured. A wait right after a restart of the
primary can take 3 s longer. An address that sends each connection to another server now gives `UNKNOWN`.
