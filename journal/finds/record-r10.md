# Recorded loads, outdated source states and waits

Model-run tests of 18d487a9, on separate processes. The finds are record-r10-1 to record-r10-11, each with its file in `../bugs/`.
04327ffc fails a case of each of the first ten too. The drivers of the random steps are not in the tree.

## The independent check

The first four runs shared four cores with other tests, and those cores were often saturated. No run had a wrong verified position, a false finding or a lost note.

| Seed | Source, outages | Replies | Violations |
|---|---|---|---|
| 10101 | PostgreSQL, named tables, `mixed` | 9,001 | 6 `not_closed`, probably record-r10-11. 1 `behind_for_lost_record`, in a joined view's first round after both source agents had restarted; not explained |
| 10102 | MySQL, named tables, `mixed` | 6,449 | 182 `watermark_understated`, by one position for 31 s; not explained. A mistake of the tester made one start of a source agent fail |
| 10103 | Compacted topics, `mixed` | 6,593 | 173 `false_undecidable_key` within 1.8 s, 5 s after a source agent's restart; not explained |
| 10104 | Kafka, `disk-loss` | 7,547 | 29 `healthy_with_gap` within 1.5 s: a copy without a watermark was `LAGGING` for rows that it lost 9 s after its agent had started on an empty disk, as in gap-r6-2. Two gaps were unlisted after 60.25 and 65.25 s. 108 `not_closed` within 5 s |
| 10105 | PostgreSQL, named tables, `redundant` | 12,023 | None |
| 10106 | MySQL, `redundant` | 14,086 | 90 `watermark_understated`, by two positions for 8 s, before the failover; not explained |

## Random steps with two source agents

Each step changed the source while an agent was killed, paused, slowed, moved, or restarted on an old or empty disk. Clients called `wait/head` throughout, and each
verified reply was compared with both servers' rows. At rest, each status and finding was compared with them too.

| Source | Steps | Waits | Changes | Result |
|---|---|---|---|---|
| PostgreSQL | 27 | 1,883 | Rewrites, replaced tables, columns and partitions, crashes, promotions with and without a loss, a restore, advanced slots, two primaries | record-r10-1 |
| PostgreSQL with `standby_url` | 33 | 2,001 | The same, without restores and two primaries | Nothing |
| MySQL | 42 | 2,592 | DDL, exchanged partitions, XA, tagged GTIDs, crashes, purges, restores, two primaries, and promotions with a loss or an unlogged edit | Nothing |
| A topic that is trimmed every few seconds | 28 | | New agents and zones, with one fault at a time | The history and the finding were always kept |
| Keyless tables and reused keys, on a subscriber and a standby | 9 | 897 | Two-phase, streamed and asynchronous commits | record-r10-5 and record-r10-6. No wait passed a stopped copy |

## Single runs that passed

- No wait passed a stopped sink after any of 17 changes of a joined view, most of which a later write undid, nor after 12 changes under a `ttl`.
- No wait passed after an ordinary Kafka transaction (30 times), or a record in a partition that had just been added.
- 19 kinds of PostgreSQL DDL, such as a replica identity or key that changes within a transaction, gave a standby no finding. Three passed a wait (record-r10-10).
- Hot keys and replaced stores: see [L2](../bugs/L2.md).

## Leads

- A wait passes a stopped MySQL replica that lacks a virtual column which the source has just added. A copy need not have such a column.
- A paused source agent delayed a fast shutdown of the PostgreSQL primary by about a minute, twice.
- Not run: the promotion of the server of `standby_url`, a renamed database, a moved Kafka or OpenSearch address, and key updates of a joined view's lost record.
