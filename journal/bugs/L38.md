# L38: With defaults, a PostgreSQL copy of over about 14M rows is `scrub_overdue` for good

- IDs: L38
- Severity: E
- Status: open
- Test: none; it depends on the speed of the machine

Listed by a model-run review of 04327ffc.

- **Trigger:** Defaults with a PostgreSQL copy over 2M rows, or over 27 GiB per host
- **What happens:** `scrub_overdue` for good. A first verdict takes 4 to 5 minutes per GiB; the largest run had 4% of the brief's size
- **Promise:** Scale
- **State:** Documented; K91 "fixed", K86 "not a bug"
- **Evidence:** `journal/bugs/K91.md`

## Measured

The 2M rows were an estimate, and too low. A subscriber with 10M rows of 280 bytes and 1,000 updates/s had the default period, on four cores that it shared with the primary and all nodes.
It stayed `CAUGHT_UP` over the 80 s that followed its first pass. Each pass took 19 s, 10.5 s of the server's CPU and 11 s of the agent's. A pass may take 27 s, hence 14M rows.
Between the first verdict and the end of the first pass it was `scrub_overdue` for 10 s, since the snapshot of 45 s does not count as a pass.

**Not fixed.** A host's share is 67M rows, twice in 44 s. The server's CPU time for each row, from `psql` on 2M cached rows:

| Query | Nanoseconds | Cores for 67M rows |
|---|---|---|
| All columns, `xmin` and `ctid`, as now | 1,090 | 3.3 |
| The key, a hash of the other columns and `ctid` | 1,000 | 3.1 |
| One aggregate of the rows' hashes, which names no row | 520 | 1.6 |
| `count(*)`, which reads no value | 45 to 90 | 0.3 |

Hashing in the server thus gains little. Parallel scans would keep the period, but take three cores of the store for good. Each entry of `copies` already has a scrub of its own.
Only a scan that relies on `data_checksums` is cheap enough. It would miss a flip in `shared_buffers`, an outdated page and a change that bypassed the feed, all of which a pass finds today. It was not built.
