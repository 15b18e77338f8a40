# Thousands of tables on one server

**Problem.** With 5,000 PostgreSQL tables, a model-run test of 04327ffc had no verdict for 39 s after one source agent's death, and the copy agent's start took 218 s.

**Method.** The fault case `failover-with-many-tables`, with `pg_stat_statements` on both servers: ten rows in each table, `-Xmx1g`, the servers on one core and the nodes on three.
Each figure is one model run on a busy machine. The runs with 5,000 tables shared their four cores with builds or tests, so their times are upper bounds.

## Cause

A resumption read each table's schema three times, in three queries each, and no table had a head before the last had resumed. Most of the server's time went into planning, because it kept no plan of a query whose parameter was an array.

| The copy's server during a start, 5,000 tables | Calls | Planning, before / after (s) | Execution, before / after (s) |
|---|---|---|---|
| Publications of a table | 45,000 | 34.8 / 0.02 | 3.0 / 3.2 |
| Its columns | 40,000 | 22.0 / 12.3 | 6.0 / 4.6 |
| Its catalog facts | 20,000 | 6.5 / 0.01 | 4.4 / 3.8 |
| Its size, for a scan or a scrub | 16,000; 14,000 | 0 / 0 | 12.9 / 1.3 |

| Change | Why |
|---|---|
| A subquery hides each such parameter from the planner | `plan_cache_mode` would apply to the session's lookups of rows too |
| The size query no longer reads `pg_settings` | That view lists every setting, for each table in each pass of the scrub |
| A source's reader keeps each schema with its catalog version, also while it is suspended | A failover then reads the versions, ten at a time, and no schema. The steady state already relies on those versions |

## Ten times the tables

| | 500 | 5,000 | 5,000, before |
|---|---|---|---|
| Until all are `CAUGHT_UP` (s) | 34 | 215 | 369, with both source agents starting at once |
| Without a verdict after the preferred source agent's death (s) | 0 | 6 | 39 in the first test; not measured again |
| CPU time of that start: source agent, copy agent, monitor (s) | 18, 15, 11 | 102, 73, 32 | 180, 115, 48, with a profiler |
| Live heap, the same (MB) | 36, 37, 29 | 166, 176, 37 | 161, 171, 41 |
| Resident, the same (MB) | 316, 322, 409 | 490, 552, 435 | 508, 569, 464 |

Neither time nor memory grows faster than the tables. One costs each agent about 30 KB of heap.

## Left

- A first start still reads each schema six to eight times, and the query of the columns is still planned in many of its calls. Why is unknown.
- Each poll of a starting reader visits every table, and formats a problem for each that waits.
- A changed publication makes every table read its schema once. That was not measured.
- If the preferred agent is the second to have its states, its refusals meanwhile double the delay of the copies' return, up to 9 minutes. Both agents probably read the source until then: one run had no following standby for 4 minutes.
