# Reading a PostgreSQL table without evicting the application's pages

## Problem

The snapshot and the scrub read ranges of tuple IDs, each in a short transaction ([why](postgresql-snapshot.md)). Such a scan has no ring
buffer, so each pass emptied `shared_buffers`: 25,579 misses in 80,000 lookups on a small hot table, against 0 under sequential scans.

## Options

Those marked "not built" were rejected by reasoning alone.

| Option | Assessment |
|---|---|
| One sequential scan per pass | Has the ring buffer, but holds a snapshot for the whole pass, which took a primary from 4 ms to seconds. Not built |
| Sequential scans that skip the rows before a tuple ID | Short transactions, but the work is quadratic in the table's size. Not built |
| A cursor `WITH HOLD` | Writes the table to a temporary file in every pass. Not built |
| `TABLESAMPLE SYSTEM` | Has the ring buffer, but its samples cannot partition a table. Not built |
| Short sequential scans that continue through `synchronize_seqscans` | Chosen |

The server starts a sequential scan of a large table where the last one reported its position. The same size, a quarter of
`shared_buffers`, enables that and the ring buffer. The scanner does not trust the start: it reads each row's `ctid`, keeps the set of unread
tuple IDs, and reads what remains with range scans. That is the few blocks between two steps, or more if other scans have moved the
position for three laps. Two source agents would take each other's blocks, so a pass takes an advisory lock, and waits up to 30 s for it.

With 32 MB of buffers, a 110 MB table and a 6 MB table that was read once, a snapshot and a pass left none of the small table's pages
cached before, and all of them after (`keepsSharedBuffersOfOtherTablesAndStillReadsEveryRow`). The time of a pass and the write latency were not measured again.

**Still evicting:** TOAST values, which are read through an index, and partitions below the threshold. The server has no
ring buffer for either. A sequential scan of the TOAST table needs a privilege on `pg_toast` and returns chunks, not values,
and not reading the values would hide damage in them. `standby_url` takes these reads off the primary; a copy has no such remedy.

## Other load on the server

| Fault | Fix | Without it |
|---|---|---|
| A standby that waits for a transaction ignores a closed socket and `lock_timeout`, so each attempt leaked a WAL sender | Send a cancel request before closing. For a killed agent, the slot's name has the process ID of its other connection, and the next reader cancels it | The sender is still there after a minute |
| Each slot spilled every large transaction, of any table | `streaming 'on'`; the agent spools only its own table | Nothing is streamed |
| A healthy slot trails by 15 to 30 s of WAL, which counted as a backlog | The last minute of WAL does not count | |

Creating the slot with the SQL function would obey `statement_timeout`, but holds a snapshot while it waits. Not built.
