# A PostgreSQL snapshot without a long transaction

## Problem

The connector read its table in the one transaction that its slot exported. While that was open, the server could not prune
the versions of a hot row, and every update walked the whole chain. In the [write-latency runs](write-latency.md#postgresql-two-causes)
that took a primary from 4 ms to seconds.

## Options

Those marked "not built" were rejected by reasoning alone.

| Option | Assessment |
|---|---|
| Spool the exported snapshot to disk at full speed | Shorter, but still grows with the table, and stores documents on the agent. Not built |
| Key ranges in short transactions | Never misses a row and survives a rewrite, but reads the heap in random order and depends on the index and its collation. Not built |
| Block ranges in one `READ COMMITTED` transaction | `xmin` advances, but the lock stays, so DDL that waits for it blocks every writer. Not built |
| Block ranges of 1 MiB, each in its own transaction, and then the feed | Chosen. Sequential, shares its code with the scrub, and buffers nothing |

## Why the result is exact

1. Create the slot. It has every commit above its position S.
2. Wait for the transactions that are open. One of them may have committed below S without being visible yet.
3. List the blocks, and scan them. A row that nobody writes does not move, so it is read once. Any other row may be read in
   any version, twice, or never.
4. Read the insert position E, and apply the feed from S through E. Every commit that the scan saw is at or below E, even an
   asynchronous one. Each written key now has its last version at that version's position.
5. Discard the history through E, because the states before it never existed.

| Case | Handling |
|---|---|
| Key update, move between partitions | A delete and a put in the feed |
| `TRUNCATE`, `VACUUM FULL`, a rewriting `ALTER`, a swap of names | Each range compares the file node under its lock, and a difference restarts the snapshot |
| Other DDL, a change of partitions or of the publication | The schema is compared before the merge and after it |
| Row filter, no key | Refused, as before |
| An omitted TOAST value of a row that the scan missed | It has no hash, so a hot row would stay undecodable. Step 4 takes the value from the table without proof. That is one more read of unknown time, so E is then read again, and the rest is applied with proof |
| A standby | Step 2 finds nothing, since what is replayed is visible. E is the replay position, which advances just after a commit becomes visible. The first round reads it a second time; a commit that still lies between the two could show as an unconfirmed gap until the next round |

The slot exports no snapshot. An exporting slot holds back `xmin` while its creation waits (`effective_xmin` in the server's
source), and on a standby that wait can span several of the primary's 15 s intervals.

**Costs.** The history begins at the end of the snapshot instead of its start, so a lagging copy is `history_unavailable` for as
long as its lag. Step 2 is one more wait for open transactions. A table that is rewritten more often than it can be scanned never
gets a snapshot. `SELECT` on the partitions, which only the scrub needed, is now needed to start.

## Tests

`SnapshotMergerTest` compares keys, documents and positions at E with the replay of a trigger's log. It passed 150 seeds, half of
them with partitions and a third on a standby. Each safeguard was then removed:

| Removed | Failing test |
|---|---|
| Short ranges | `advancesBackendXminDuringScan` |
| Step 2 | `includesCommitThatPrecedesSlotButIsNotVisible` |
| The file node check | `requiresNewSnapshotIfFileIsReplaced`, all four cases |
| The insert position, in favour of the flush position | `appliesTruncationThatFollowsScan`; none of 20 seeds |
| TOAST values without proof | `completesToastValueOfRowThatScanMissed` |
| The second reading of E | 19 of 20 seeds |
| Carrying gaps through E, rather than through the start | `keepsGapOfKeyThatIsWrittenDuringSnapshot` |

## Measurements

`TMPDIR=/dev/shm benchmarks/postgresql/start_latency.py --hot-row-percent N OLD/catchup ./catchup`, with commit 9774530 as the
old version. The versions alternated, and each cell has the three runs in order. The machine's other 26 cores were busy (load average
29 to 120). "Before" has no connected agent, and "after" has one that follows the feed.

| Hot row's share | Version | Snapshot (s) | p99 before (ms) | p99 during (ms) | p99 after (ms) | Highest sampled `xmin` age |
|---|---|---|---|---|---|---|
| 7% | One transaction | 7.0 / 9.0 / 7.2 | 0.6 / 0.6 / 0.6 | 4.1 / 1.3 / 12.1 | 1.0 / 0.7 / 3.8 | 41,221 |
| 7% | Short transactions | 8.3 / 7.7 / 10.5 | 0.7 / 1.0 / 2.9 | 1.4 / 1.6 / 3.9 | 6.6 / 0.9 / 2.6 | 958 |
| 30% | One transaction | 6.0 / 7.0 / 8.0 | 0.7 / 0.7 / 1.8 | 3.7 / 2.7 / 2.3 | 1.6 / 0.7 / 1.3 | 36,517 |
| 30% | Short transactions | 7.5 / 8.0 / 7.7 | 3.3 / 0.6 / 1.1 | 0.8 / 1.4 / 3.4 | 1.4 / 1.2 / 1.7 | 1,115 |
| 80% | One transaction | 11.3 / 8.0 / 9.0 | 2.3 / 2.5 / 0.7 | 2,372 / 131 / 1,588 | 0.8 / 1.3 / 2.0 | 39,031 |
| 80% | Short transactions | 7.5 / 7.7 / 7.8 | 2.5 / 2.4 / 0.8 | 3.7 / 7.2 / 1.5 | 3.8 / 1.7 / 0.7 | 1,609 |

The overload is gone, but a start is not free: with short transactions, p99 during the snapshot was 1.4 to 3.0 times that before it
in eight of nine runs. The cause was not isolated. Pacing the scan was not tried, because it lengthens the time without a verdict.

**Wrong guess.** We expected the 350 updates/s of the original hot row (7%) to overload this server too. It has far more headroom, and
we raised the share twice until the old version failed. A first series at 7% had its files on a shared disk, and was stopped after one
pair, because p99 was 18 and 28 ms without any agent. During the snapshot it was 4.8 ms (old) and 27 ms (new).

**Left.** A copy lists its keys in one statement, to name a key that the source never had or for an export. Block ranges could miss a row there.
