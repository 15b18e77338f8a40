# One WAL sender, and short pieces of work

**Problem.** Two source agents raised a primary's p99 by 9 to 27%, and a first start by up to 57% ([runs](write-latency.md)). Imitated readers showed that the
length of each piece of work matters as much as the total: decoding in batches every 100 ms halved the sender's CPU time, and raised p99 by 27%.

## The standby's slot

The second agent takes its entries from its peer, but must be able to continue from its own checkpoint without a hole.

| Option | Cost on the server | Outcome |
|---|---|---|
| Stream too | 12 to 25 µs per commit | Replaced |
| `pg_replication_slot_advance` at each checkpoint | 65 ms in one piece per 100,000 commits | Only if no slot can be copied twice in a row |
| Copy the peer's slot | 1.7 ms per copy | Chosen |

The peer's slot may be ahead of the standby's checkpoint, so the copy is temporary first, and replaces the slot once a checkpoint has passed it. A slot cannot be
renamed, so a durable one is dropped and copied again. A crash between those two loses only the standby's slot. An advisory lock marks it as used.

At a failover the server decodes again from the slot's start, which can be two checkpoints old: 600,000 commits took 1.2 s, in one run on a busy machine. It sends nothing below the resume point, unless it has restarted: then the
repeated commits are what reveals a restore.

A standby that resumes knows no hashes of TOAST values, as after a restart. A table that the connector refuses does not keep the others from following.

## Pacing

| Work | Before | Now |
|---|---|---|
| Heads | 2 per second and agent | 10 per second; fewer above 50 tables |
| Catalog check of a head, one table | 0.57 ms, planned each time | 0.16 ms, with the names as literals. At most 10 tables per query |
| Snapshot | 8 MiB/s through a cursor, with a saved second of budget | 4 MiB/s in prepared queries of 32 KiB, with 10 ms saved |
| Scrub | 8 MiB/s in transactions of 2 MiB | 1 MiB/s in the same queries, over its whole period |
| The check for unused slots | Two new connections per agent every 10 s | Once per session on that session's host |
| Backlog | Unpaced | Three times the speed of its commits, or the budget if that is faster |

A backlog is paced by commit times, because a limit on bytes alone never catches up with a faster writer. Pacing by WAL positions would also wait for WAL of other tables, which
the sender skips without a message.

**Regression.** Skipping the check for unused slots also skipped its samples of the head, so a paused agent's slot outlived its limit by a minute. A fault case found it. The
cleaner now takes over the session's samples.

**The receive buffer** stayed at 64 KiB; [it and the pace of a backlog changed later](postgresql-backlog.md). A sender that was drained every 100 ms, on a busy machine at 8,000 commits/s, took these microseconds per commit in three runs each.
Halving the buffer would gain about 4%, and halve the throughput over a network.

| 8 KiB | 32 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| 11.9, 11.5, 12.2 | 11.7, 12.6, 11.4 | 12.7, 13.0, 11.6 | 16.0, 14.6, 16.2 |

**Left.** The effect on latency of a failover's repeated decoding, and of a real network, was not measured.

## The reader's CPU time per row

`ReaderBenchmark`, with a transaction per row. In a profile, encoding a row as JSON took 38% of the samples in Java, decoding 15%, the row index 9% and hashing 7%. Each change ran by
itself in two runs on an overloaded machine. The figures are microseconds, and the aim of half the time was missed.

| Change | One `jsonb` column | Ten typed columns | Outcome |
|---|---|---|---|
| None | 3.3, 3.6 | 2.2, 13.9 | |
| Write bytes without Jackson's generator, and parse no `jsonb` of up to 800 bytes | 2.0, 3.4 | 2.6, 2.7 | Kept |
| Also read the socket 128 KiB at a time, not 8 | 2.1, 2.9 | 2.5, 2.6 | No gain shown |
| Also apply 128 KiB of messages at a time, not 4 MiB | 1.9, 2.4 | 2.6, 2.7 | No gain shown |

The runs of about 14 µs are probably those in which the reader was faster than the sender: over half of their time is in the kernel, and the driver waits for each message by itself. A reader at
the head mostly reads what has accumulated.
