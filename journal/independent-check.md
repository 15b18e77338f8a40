# Independent check

A model-run check that used only the stated promises, the README and `docs/`: neither the implementation nor the
testbed's checker. Its recorder and checker were throwaway Python scripts, and are not in the repository.

## Promises

| Promise | Rule on the recorded replies |
|---|---|
| P1 | The verified position is below every entry that the copy has not applied, and every damaged record. A damaged copy is not `CAUGHT_UP` |
| P2 | A fault is listed within 60 s, with its key; a skip also with its position and kind, unless the source took a new snapshot. Every finding matches a fault |
| P3 | A verdict other than `UNKNOWN` has a position, a time and an age of at most 10 s. Its position covers every write acknowledged before that age. An outage of 10 s is `UNKNOWN`, with a reason and its age |
| P4 | Once a monitor has listed a fault, every reply lists it until its repair, or says `no_quorum`. Without a majority, none answers otherwise |
| Findings | An ID names one record. Acknowledgements survive unless all disks are lost. A repair closes the finding |
| Statuses | `CAUGHT_UP` is within `max_lag`. `MISSING` has a finding. Repaired copies end as `CAUGHT_UP` |
| `explain`, `wait` | A damaged record is not `CAUGHT_UP`, and an intact one is not `MISSING`. `wait` succeeds only on current evidence |
| Not checked | P5, flipped bits, floods, hot-key faults, partitions, full disks, TTL, throttles, export, backups, reloads, TLS, other connectors |

## Method

PostgreSQL 18.6 with one table of about 2,600 rows and 150 writes/s, a logical subscriber (`contiguous`), and a sink
that a script applies (inferred watermark). Three monitors, two source agents and one copy agent ran as separate
processes with default timeouts. A `test_decoding` slot gave the true positions. Two clients per monitor recorded
every request and reply on one monotonic clock.

Each run deletes, alters and inserts rows, skips inserts, updates and deletes, repairs them, and stops both appliers
for 52 s. Meanwhile it stages 16 outages in a seeded order: SIGKILL, SIGSTOP, or an empty or old data directory, for the
leader, one, two and all monitors and for the agents; SIGKILL or SIGSTOP for the databases. A dense run injects a fault
every 1.5 s. A sparse run has one at a time, so that healthy verdicts are tested too. The P2 clock excludes the
documented outages, and 8 s for each restart. The checker caught all four wrong replies planted in a record.

## Results

| Commit | Seed | Verdicts | Faults | Listed | Longest detection, subscriber / sink | Violations |
|---|---|---|---|---|---|---|
| `9b89a69` | 101, dense | 8,049 | 123 | 109 | 6.5 s / 47.1 s | `explain`: 5 replies |
| `9b89a69` | 102, 103, sparse | 14,291 | 29 | 12 | 8.2 s / 4.2 s | `explain`: 5 replies |
| `bff86a2` | 105, dense | 9,114 | 123 | 107 | 8.1 s / 47.3 s | `explain`: 1 reply |
| `bff86a2` | 106, sparse, with lag in 10 more outages | 10,415 | 15 | 11 | 5.4 s / 2.3 s | None |
| `ede8b4f` | 201, dense | 9,216 | 124 | 94 | 24.9 s / **75.5 s** | **P2: 2 faults**; `explain`: 10 replies |
| `ede8b4f` | 202, sparse | 7,666 | 15 | 6 | 6.3 s / none | None |

The faults that were not listed were repaired before their 60 s had passed. No run had a false finding, or broke P1,
P4, or P3 for a verdict. At `bff86a2`, truncated copies, and a copy and a primary restored from old disks, ended with
exactly as many missing records as the tables differed by.

- **P2.** In seed 201 the source agents restarted 19 s apart while the sink was behind. It was
  `history_unavailable` until its applier resumed, and the ages of its gaps restarted. Two faults took 117 s by the
  wall clock. Gaps and positions now [survive a snapshot](postgresql-connector.md#what-survives-a-snapshot).
- **`explain`.** For a key that no shard has, a view with a left-over row was `CAUGHT_UP`, with no age, even
  on expired evidence. `8f0d4d8` requires usable evidence. Seed 201 still got that answer under `history_unavailable`.
  Any problem of the evidence now prevents it, also under `MISSING`.
- **Positions.** A new snapshot of the source moved open findings to its own position; they now keep theirs.

The check has not been repeated since these three fixes.

The setup worked at the first attempt. The manual lacked an example with three monitors and these three behaviors, and
the runbook did not cover PostgreSQL under `copy_unreadable` and `history_unavailable`. All are now documented.
