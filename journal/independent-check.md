# Independent check

A model-run check that used only the stated promises, the README, `docs/` and `examples/`: neither the implementation
nor the testbed's checker. The harness is [`independent-check/`](../independent-check/README.md).

**The last check, at `bf063c9`, is not clean.** It found no wrong verified position, stale healthy verdict or false finding
in 120,846 verdicts. But [three defects](#defects-found) (8 to 10) remain on a compacted topic whose applier stays stopped
while agents restart, and six of the eleven runs met a documented limit that falls short of P2 or P4.

## Promises

| Promise | Rule on the recorded replies |
|---|---|
| P1 | Under every status, the copy was correct through `verified_position` at one instant between the stated age and the reply. That position covers no finding |
| P2 | A gap is in a finding after 60 s on P2's clock. A finding names a key that had a gap, at one of that key's positions. So lag, replays and repeated values are never findings |
| P3 | A verdict other than `UNKNOWN` has a position, a time and an age of at most 10 s. The position covers every write acknowledged before that age, within 0.1 s. After 10.5 s of a broken link the status is `UNKNOWN`, with a reason and its age. No view-shard is omitted |
| P4 | Once any monitor has listed a key, every later status, list and complete export has it until its repair, or says `no_quorum`. A monitor without a majority says nothing else |
| Findings | An ID names one finding, and an acknowledgement stays, unless all monitors lose their disks. A finding closes within 15 s of its repair, on P2's clock |
| Statuses | `CAUGHT_UP` is within `max_lag` + 1 s. Neither it nor `LAGGING` hides a gap of 6 s. `MISSING` has a finding. Repaired copies end as `CAUGHT_UP` on every monitor |
| `explain` | The source state was true within its age. A wrong record is not `CAUGHT_UP`, a lost one not `behind`, and an intact one not `MISSING`. No healthy answer rests on expired evidence |
| `wait` | It succeeds only on current evidence that verifies the position |
| Not checked | P5; flipped bits and the scrub; copies other than PostgreSQL tables, and standbys; Debezium; failover, truncation or old disks of the stores; floods above 1,024 findings; full disks; clock skew; TTL; throttles; `recheck`; backups; reloads; incidents; metrics; the UI; the command line; a finding's kind; the value of `lag_seconds`; `explain` by position |

## Method

Three monitors, two source agents and one copy agent run with TLS and default timeouts. The source is PostgreSQL 18, or
one Kafka 4.4 broker with two partitions, which compacts after about 10 s in the `kafka-compacted` runs. It takes about
120 row writes per second over 3,500 to 6,000 keys: hot keys, deletes, archived rows, new keys, and keys that alternate
between two values. Each source has two views in PostgreSQL tables:

| Source | `contiguous` view | Filtered view with an inferred watermark |
|---|---|---|
| PostgreSQL | A logical subscriber | A script's sink |
| Kafka | A script's consumer, with group offsets | A script's sink, with `position_column` |

The ground truth is the source's log and the copy server's WAL, read by `test_decoding` every 0.15 s. Its replay must
equal the final tables. Five clients per monitor record status, findings, export, `explain`, `wait` and acknowledgements.

- **Faults**: deleted, altered, reverted and phantom rows; up to 120 rows at once; skipped inserts, updates and deletes; a
  hot key whose every write is dropped; stopped and replaying appliers; a skip after which the applier stops and the key is
  rewritten. Dense runs start one every 5 s in each view. Sparse runs have one at a time, so that healthy verdicts are tested.
- **Outages on one machine**: SIGKILL, SIGTERM, SIGSTOP, and empty or old data directories, for 0.5 to 20 s. `redundant`
  hits the leader, one monitor or one source agent; `disk-loss` hits groups of nodes; `mixed` adds the stores.
- **Outages on nine machines**: one-way and two-way partitions of up to 75 s, and a power loss of each kind of node.

P2's clock stops during the documented outages and for 8 s after each. A case that `docs/guarantees.md` lists as a limit is
counted apart, if the record shows that limit's conditions. `plant.py` falsifies a record in 19 ways; on seed 401 each fired its rule.

## Defects found

| | Defect | Seeds | Outcome |
|---|---|---|---|
| 1 | A repaired finding stayed open while the applier was stopped on a compacted topic | 2, 302, 307, 312, 321 | Fixed in `ba740b9` |
| 2 | P2, P4: a disabled subscription had the watermark -1 after a restart, so damage went unreported and a rebuild omitted findings | 301, 306, 311 | Fixed in `33941b4` |
| 3 | P2: when a source agent read the source again, a repeated value moved a stopped sink's inferred watermark to the head. Hundreds of rows that were only behind became findings | 301, 306, 311, 312, 331, 332 | Fixed in `518e55a`, `7f89817` |
| 4 | P2: compaction excused a gap that had been seen, once the applier stopped | 302, 304, 307, 312, 321, 331 | Fixed in `64bfece`, `7f89817`. One that no round saw is a limit |
| 5 | P2: no finding was committed while only the leader was cut off from the copy agent (87 s) | 312 | Fixed in `e061629` |
| 6 | A finding that was repaired during an agent's failover stays open until the copy catches up (220 s) | 342, 352, 361, 362 | A documented limit |
| 7 | P2: the age of a corrupt hot key restarted with the copy agent (70 s) | 343 | Fixed in `13866f1` |
| 8 | P2: a gap that had been seen is dropped when the source agent in use has re-read the compacted log, and the key was rewritten above the stopped copy (123 s) | 351, 361, 409 | **Open** |
| 9 | On a compacted topic, a clean restart of all nodes forgets an unconfirmed gap of that kind, and the status becomes `LAGGING` | 404 | **Open** |
| 10 | On a compacted topic, repaired findings stay open without any failure at the time of the repair (139 s), apparently while another key is undecidable | 409 | **Open** |

All but 5 and 7 need an applier that stays stopped while something else happens. Defect 3 was a documented limit
("can be placed too far ahead"), but any column with few values triggered it.

## Results at `bf063c9`

Eleven runs with new seeds, 123,973 replies and 1,152 faults. Seeds 401, 402, 408 and 409 ran in pairs on four cores, 403
to 407 together on eight, and 411 and 412 together on nine virtual machines with 12 cores in all. Each monitor in turn was
cut off from the copy agent for 72 s there.

| Seed | Source | Outages | Faults | Verdicts | Gaps / listed | Longest detection | Documented limits | Violations |
|---|---|---|---|---|---|---|---|---|
| 401 | PostgreSQL | `mixed` | 125 | 7,128 | 1,010 / 651 | 80.8 s | History: 6 gaps. Late closing | None |
| 402 | Compacted | `redundant` | 114 | 13,568 | 608 / 499 | 50.3 s | Late closing | None |
| 403 | PostgreSQL | `redundant` | 16 | 8,764 | 20 / 18 | 49.5 s | None | None |
| 404 | Compacted | `mixed` | 14 | 12,134 | 136 / 128 | 15.5 s | None | **Defect 9**: 212 verdicts |
| 405 | Kafka | `mixed` | 117 | 11,729 | 618 / 588 | 42.3 s | None | None |
| 406 | PostgreSQL | `disk-loss` | 124 | 6,739 | 805 / 727 | 102.0 s | History: 126 gaps. Findings unlisted after the loss of all disks | **P4**: 6 omissions, see below |
| 407 | Compacted | `disk-loss` | 116 | 13,453 | 693 / 587 | 55.8 s | Compaction: 4 gaps | None |
| 408 | PostgreSQL | `redundant` | 125 | 6,857 | 957 / 942 | 66.8 s | History: 120 gaps | None |
| 409 | Compacted | `mixed` | 115 | 12,955 | 761 / 618 | 41.3 s | Compaction: 3 gaps. Late closing | **Defects 8 and 10** |
| 411 | PostgreSQL | Nine machines | 142 | 9,660 | 639 / 612 | 53.5 s | None | None |
| 412 | Compacted | Nine machines | 144 | 17,859 | 1,016 / 926 | 48.3 s | None | None |

The longest detection is on P2's clock, among the gaps that were listed; by the wall clock it was up to 191 s. A gap that
was not listed ended within its 60 s, or is in one of the last two columns. The six omissions of seed 406 are the end of
that run's limit: they fall in the second after the copy caught up, under `UNKNOWN` (`unverified`), where the checker no
longer excuses them.

## Results at earlier commits

| Commit | Seeds | Violations |
|---|---|---|
| `5dcad0e` | 1, 2 (70 s, no outages); 301 to 307; 311, 312 (nine machines) | Defects 1 to 5. None in 1, 303, 305 |
| `b47b1d4` | 321, 322 | Defects 1 and 4. None in 322 |
| `c53d43b` | 331 to 333 | Defects 3 and 4. In 333, one gap took 60.25 s after every node had lost its disk; in 331, a finding closed late while agents took 30 s to start |
| `e061629` | 341 to 343 | Defects 6 and 7. Limits in 341 (P2, and P4 after the loss of all monitors' disks) and 342 (P2) |
| `7dd273b` | 351, 352 | Defects 6 and 8. A limit of P2 in 352 |
| `eecb65a` | 361, 362 | Defects 6 and 8. Limits of P2 in 361, one after two failures at once |

Seeds 331 to 343 ran three at a time on four busy cores, where a node often needed more than the 8 s to recover.

The checker was wrong four times, each corrected before the final runs. It took a null key in an incomplete export for a
false finding, and ignored the age in a `never_committed` message. It expected `UNKNOWN` from a reply that arrived after
the outage had ended, and rejected "correctly absent" for a row that a later delete matched. The rule for `behind` also
ignored records that a repair rewrote later. The conditions of the limits were written after their first cases had been
seen, and before the runs at `bf063c9`.

## Earlier checks

Their scripts were not kept, and they used PostgreSQL on one machine. Seven runs at `9b89a69`, `bff86a2` and `ede8b4f`
(seeds 101 to 202; 58,751 verdicts) found no false finding, and no violation of P1, P3 or P4. They found that `explain`
called a left-over row `CAUGHT_UP` on unusable evidence, and that a new PostgreSQL snapshot
[moved findings and restarted the ages of gaps](postgresql-connector.md#what-survives-a-snapshot) (75.5 s).

An interrupted check found `never_committed` for a committed key after a source agent's crash (`e90904a`), omitted findings
after the monitors and the copy agent lost their disks (`a84a3d4`), and the first form of defect 4.
