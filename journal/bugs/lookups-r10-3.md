# lookups-r10-3: `repair` corrupts an index whose expression converts a text with an offset (MySQL) or uses a zone's abbreviation (PostgreSQL)

- IDs: lookups-r10-3
- Severity: A
- Status: open
- Test: the fault case `repair-indexed-json-time`
- Cases: `repair-indexed-json-time`, `repair-indexed-zone-abbreviation`

Found by a model-run test of 3d0958bf. 04327ffc has the MySQL case, and 18d487a9 the PostgreSQL one. It remains of [clients-r10-3](clients-r10-3.md).

- **Trigger:** The servers are not in UTC. MySQL has an index on `CAST(document->>'$.at' AS datetime)`, and values such as `2027-01-02T00:30:00+02:00`; or PostgreSQL has one on `(at AT TIME ZONE 'IST')::date`
- **What happens:** A query through the index finds 19 of 20 rows. On MySQL the command exits with 0, the view is `CAUGHT_UP`, and `CHECK TABLE` passes. On PostgreSQL, with `amcheck`, it exits with 3
- **Promise:** `docs/repair.md`: exit code 0 means correct records; P1
- **Repeats (failed/run; controls passed/run):** 2/2 for each; 1/1 for each
- **Cause:** Read. The writer's session is in UTC. `TimeZoneDependence` knows only `TIMESTAMP` columns and two functions, and PostgreSQL has no such check
