# What a copy agent costs its store's writes

All runs are model-run. The first part kept the scrub as it was; [the second](#short-reads) shortened its reads.

## Spreading a pass

**Problem.** P5 had been measured only at the source. An imitated direct-I/O scrub had raised the p99 of a RocksDB writer with `sync` by 46% at
383 MiB/s, so the plan was to spread each pass evenly over its period.

**Options.** A pass takes a tenth of `scrub_period`, in steps of 8 MiB (kept). Or it takes 20 s of the 44 s within which damage must be found, in steps
of 512 KiB or more, on a schedule that makes up for delays (commit 2b40a845, reverted). Detection needs two passes in those 44 s, so a slower pass is also a
more frequent one: it reads 1.8 times as many bytes.

**Every run.** One run per option on an idle 32-vCPU AMD EPYC virtual machine, the four cases side by side on disjoint CPUs. The real agent ran for two windows of
44 s, between three of 12 s in which it was stopped. Figures are microseconds; each window's p99 is in brackets.

| Case | Scrub | Off: p50, p99 | On: p50, p99 |
|---|---|---|---|
| Subscriber, 2M rows, 5,000 updates/s, tmpfs | Kept | 248, 939 (1,502, 909, 741) | 244, 3,741 (3,758, 3,731) |
| | Even | 237, 562 (600, 562, 524) | 245, 3,098 (3,180, 3,032) |
| The same with page and index checks | Kept | 230, 779 (3,599, 762, 505) | 243, 3,612 (3,932, 3,207) |
| | Even | 231, 617 (649, 712, 558) | 237, 3,408 (3,497, 3,299) |
| RocksDB, 5M records, 10,000 writes/s, no `sync`, tmpfs | Kept | 5.8, 55 (61, 55, 44) | 5.4, 54 (54, 54) |
| | Even | 4.3, 25 (26, 25, 24) | 4.1, 23 (23, 23) |
| The same with `sync`, 400 writes/s, on a disk | Kept | 327, 712 (850, 662, 604) | 318, 765 (671, 1,011) |
| | Even | 303, 653 (683, 612, 638) | 300, 914 (749, 1,292) |

The commands are `testing/benchmarks/postgresql/subscriber_latency.py [--checks]` and `catchup testbed bench copy --writer-latency [--sync]`. The first
run was the machine's first, and its off windows are slower in all four cases.

**Wrong guess.** We expected the even scrub to lower p99. It added 2.5 to 2.8 ms on the subscriber, against 2.8 ms, and 40% with `sync`, against 7%, where the two
windows of one run differ by more than that. A p99 probably follows the fraction of writes that meet a read, and that grows with the bytes. So the scrub stayed as it was.

**Findings.**

- Without `sync`, a RocksDB writer shows no effect.
- With `sync`, the scrub shares the disk. One of two windows was 40% slower, so P5 does not hold there at the default period.
- A subscriber's p50 does not change, but its p99 rises from under 1 ms to about 3.5 ms. The page and index checks add nothing visible to that.

**Not separated.** The subscriber's own WAL sender decodes 200 ms of asynchronous commits at once, and the scrub's backend runs for milliseconds. Either can hold the apply
worker's CPU for a scheduler slice of 3 ms.

**Not tried.** One pass per period at an even rate, which reads no more bytes. It needs a connector to state when it last checked its oldest byte, since only the start
of a pass dates the storage today.

## Short reads

**Problem.** The even scrub above still read in large pieces: fetches of 8,192 rows, about 8 ms of a backend, and direct reads of 1 MiB. A write that meets one waits for its rest.

The runs below had four cores of a shared virtual machine, with load averages of 10 to 66. They rank the designs, and do not show P5.

### PostgreSQL, with imitated readers

One client made 2,500 asynchronous commits per second, as an apply worker does, on a server with two cores and 2M rows. The arms alternated in windows of 1 s.
Figures are the median of the windows' p99 in microseconds.

| Arm | Part of the time in the product | Load 10; 6 rounds | Load 20 to 43; 14 rounds | Load 66; 13 rounds |
|---|---|---|---|---|
| Off; off again | | 757; 801 | 1,419; 1,212 | 2,291; 2,087 |
| The change feed alone | All | 1,071 | 1,866 | 1,834 |
| Fetches of 8,192 rows, 500,000 rows/s (before) | 0.1 | 1,588; pooled 3,003 | 2,275 | 3,189 |
| 128 rows, as fast as possible | 0.1 | 1,876 | 4,557 | 6,057 |
| 48 or 55 rows, 200,000 rows/s | 0.3 | | 1,986 | 3,616 |
| 128 or 64 rows, 90,000 or 125,000 rows/s | 0.6 | 934 | 1,327 | |
| 24 to 32 rows, at those rates (chosen) | 0.6 | 914; pooled 890, against 875 off | 1,206 | 1,963 |

A first run at 5,000 commits per second, with full-page writes, had a p99 of 15 ms in its off windows and shows nothing.

**Wrong guess.** We expected small fetches to suffice. At full speed they were no better than large ones; they help only together with a longer pass.

### A synced writer, with imitated readers

One process appended 300 bytes and called `fdatasync`, beside five direct readers of 64 MiB/s each, in 13 rounds of 1 s at a load of 11.

| Reads | p50, p99 in µs | Writes above the off p99 |
|---|---|---|
| Off; off again | 347, 1,013; 339, 825 | 1.3%; 0.7% |
| 1 MiB, a file of 64 MiB at once (before) | 346, 13,586 | 3.5% |
| 64 KiB, a file at once (4b77ffc4) | 384, 1,358 | 3.3% |
| 64 KiB, a pause after each MiB (f1405bbf, chosen) | 371, 1,060 | 2.0% |
| 64 KiB, a pause after each | 373, 1,140 | 1.7% |

So the earlier 42% was probably no noise: a scrub takes a tenth of the time, and whether its victims exceed 1% of all writes varies by window.
With one reader of 350 MiB/s, 2.9% of the writes exceeded the off p99 under reads of 1 MiB, and 1.1% under 64 KiB.

### The design

A fixed small read would miss the period on a remote server or a network disk. So the agent tells a `PacedScrub` its rate, and `ReadSizer` finds the smallest read that reaches it.
A pass takes between 10% and 40% of the period, depending on the rate that the reader's smallest reads deliver. The time to detect damage stays 44 s.
A pass that a verdict is waiting for uses the largest reads. Where the period needs large reads, P2 wins.

### The product

| Run | Result |
|---|---|
| `subscriber_latency.py --rate 2000`, before; one core for each server | +6.6%, control 17.5%; the agent's backends took 0.09 cores |
| `--rate 1000`, with short reads | +6.9%, control 4.7%; 0.16 cores. In both runs the primary's one core made most of the p99, also the reference's |
| `bench copy --writer-latency --sync`, 4b77ffc4, load 35 | p99 of 1,864 µs with the agent: 2,796 during scrubs, 1,621 and 1,835 between them, and 1,464 stopped |
| The same, ea683bf3, load 27 | 2,966: 3,080 during scrubs, 2,888 and 2,982 between them, and 1,251 stopped |
| Again, load 20 | 1,530: 1,132 during scrubs, 1,642 and 1,545 between them, and 1,226 stopped |

With the pauses, a scrub no longer stands out from the time between scrubs. But in all three runs the last 20 s, with the agent stopped, had the lowest or nearly the lowest p99.
That window is not paired, and the agent shared the writer's four cores. Whether following the WAL costs the writer is open.

The subscriber's benchmark no longer stops the agent, which distorted the scrub's schedule. A second subscriber is the reference for the same writes.

**Cost.** At 2M rows the scrub takes about twice the server's CPU time: 1.4 times the passes, and a round trip for each 28 rows.

### What stands in the way

- **The subscriber's WAL sender.** The server flushes asynchronous commits every 200 ms (`wal_writer_delay`), and the sender decodes them in one piece. That alone added
  about 40% in the two quieter runs, and nothing in the third. Not tried: pacing the copy's feed behind a small receive window, and a lower `wal_writer_delay`.
- **Large tables.** At 10M rows the scrub needs its largest fetches, and 0.4 cores of the server; see [L38](bugs/L38.md).
- The check of an index is one statement, and the engine's first check of a new SST file is not paced. MySQL, Lucene and Kafka scrubs are unchanged.
