# Finds: addresses, lookups, pending DDL and repairs of the SQL connectors

A model-run test of the changes from 18d487a9 to 3d0958bf, with the unchanged programs as separate processes, on PostgreSQL 18.6 and MySQL.
The bugs are `lookups-r10-1` to `lookups-r10-10` in `journal/bugs/`. Numbers 2, 6 and 9 are regressions since 18d487a9.

## What passed

Each of these ran once.

| Area | Covered |
|---|---|
| PostgreSQL switchovers with an overlap of 3 s | Four with two listed hosts and four behind one address, with a delete, an insert, updates of four tables, and a mix: no finding |
| A PostgreSQL address that moves to a standby which was behind | No wait passed, and the view was `MISSING`. It was `CAUGHT_UP` 7 s after the address had moved back |
| Intact PostgreSQL indexes | 36 expression, partial, hash, GIN, GiST and SP-GiST indexes, with empty, null and equal but differently spelled values. 33 gave no miss, two were named as unchecked, and one is a lead below |
| DDL behind a paused PostgreSQL standby | No wait passed for a renamed, swapped, re-added, virtual or stored column, a new expression, a rewrite, or a renamed enum label |
| DDL behind a stopped MySQL replica | No wait passed for a renamed, re-added or added plain column, or a new expression |
| Keys that a MySQL source agent has never read | Unlogged inserts with an `int`, `varchar`, `binary` or `decimal` key, which the copy logged: no finding. A key that the copy had changed from `abc` to `ABC` gave both findings |
| `verify` without a watermark | Ten pairs of MySQL text types, and eight of `char(n)` and `numeric[]` on PostgreSQL: each equal pair was `CAUGHT_UP`, and each differing key was named |

## Leads

- Seen once on each store: a wait passes a paused standby or a stopped replica that still has a column which the source has dropped. The manual says that such a column is not compared.
- Seen once: a `pg_trgm` index on a column with an accent-insensitive collation is `copy_unreadable`. Whether the application's queries miss rows there too was not checked.
- Read: each PostgreSQL login now calls `pg_postmaster_start_time()`, so a server that revokes it from `PUBLIC` refuses every session.
- Read: MySQL's lookups and repairs use `sql_mode = 'ALLOW_INVALID_DATES'`, under which an indexed expression may differ from that of an application without strict mode.

## Not tested

The repair of a delayed replica (clients-r10-8), column lists of publications, `standby_url`, the early re-read of a busy MySQL table, and real damage to an expression, GIN or GiST index.
