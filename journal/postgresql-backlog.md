# Reading PostgreSQL's feed without delaying its writers

**Problem.** While an agent read a backlog, the primary's p99 rose by 152%, although the reader paced itself. At the head it rose by 6%
([runs](write-latency.md)).

**Cause of the first.** The reader's pace does not reach the sender. The sender fills its socket, and then decodes whenever TCP frees a packet buffer.
Linux makes those buffers half as large as the largest window that the client has announced. The driver sets its receive buffer after the handshake, which has announced 64 KiB, so the
sender ran in pieces of about a millisecond. This explanation comes from our knowledge of the kernel, and fits the table below; the pieces were not traced.

## Designs, with imitated readers

`testing/benchmarks/postgresql/feed_designs.py`, model-run, with the server, load and statistic of `catchup testbed latency`. Two or four servers ran side by side on one 32-vCPU machine.
Figures are the change of p99 in percent; p99 without a reader was 1.05 to 1.13 ms. The speed is a multiple of the write rate.

| Design | Speed | Series 2, 32 windows | Series 3, 24 windows |
|---|---|---|---|
| Control | | -0.5 (-1.8 to 0.7) | -0.2 (-2.5 to 2.6) |
| At the head, buffer of 64 KiB | 1 | 6.6 (4.3 to 9.0) | 8.4 (5.8 to 10.9) |
| The same with 8 KiB | 1 | 6.1 (3.8 to 8.1) | |
| The same with 2 KiB | 1 | | 12.4 (9.1 to 16.9) |
| Backlog, 64 KiB (before) | 3 | 118 (61 to 179) | |
| Backlog, 32 KiB | 1.5 | 72 (60 to 86) | |
| Backlog, 16 KiB | 1.5 | | 44 (41 to 47) |
| Backlog, 8 KiB | 3 | 32 (25 to 38) | |
| **Backlog, 8 KiB (chosen)** | **1.5** | **17.8 (15.2 to 20.7)** | |
| Backlog, 8 KiB | 1.25 | 15.9 (13.4 to 18.8) | |
| Backlog, 4 KiB | 1.5 | | 14.4 (11.8 to 17.6) |
| Backlog, 2 KiB | 1.25, then 1.5 | 7.7 (5.9 to 9.5) | 17.6 (14.9 to 20.6) |
| Gate, once per 1,000 µs | 1 | 9.5 (7.1 to 12.4) | |
| Gate, once per 500 µs | 1.5 | 7.7 (5.6 to 10.5) | |
| Gate, once per 250 µs | 1 | 3.8 (2.2 to 5.6) | 8.7 (6.5 to 11.5) |
| Gate, once per 250 µs | 1.5 | | 7.8 (4.8 to 10.5) |
| Gate, once per 125 µs | 1 | | 8.0 (5.8 to 10.9) |
| Gate, once per 125 µs | 1.5 | | 6.4 (4.2 to 9.3) |
| Scan of 1 MiB/s in queries of 8 KiB, and of 32 KiB | | 0.7 (-0.5 to 2.1), and 0.2 (-0.9 to 1.4) | |
| Scan of 4 MiB/s in the same | | 1.6 (0.3 to 2.7), and 1.7 (0.3 to 3.3) | |

Series 1 had up to 24% of its vCPU time waiting for the host, and a p99 of milliseconds to seconds without a reader, so it shows nothing. After it we fixed the rule to discard a block with over 0.5%
steal time, which discarded one of series 2's three runs.

**The gate does not wake the sender for each commit.** Half of a status message makes the sender wait for its client, and the client lets it run for a tenth of each period.
Its one result under 5% did not repeat. It also needs a spinning thread, 8,000 packets a second with a timing that a network would blur, the driver's private stream, and `TCP_CORK` through a native
call, without which a stopped agent keeps the server from shutting down. So it exists only in the benchmark. It would roughly halve the cost of a catch-up, and still miss the limit.

**Wrong guesses.** We expected the wake-ups to be most of the steady cost, but a sender that no commit wakes costs about the same. We also expected smaller scan queries to help; 32 KiB are already small enough.

## The change

| Part | Own gain | Cost |
|---|---|---|
| The receive buffer is set before the handshake, to what 64 MiB/s need at the measured round trip: 8 to 64 KiB | 118 to 32 | Eight empty queries per session. The feed of large rows may be slower than before at round trips under 1 ms; that was not measured |
| A backlog is read at 1.5 times its write rate, not 3 | 32 to 18 | A catch-up takes up to twice as long as the outage, not half as long. It took about as long in the testbed, where the budget shortens long gaps between commits |
| Time that the agent spends on the entries is made up, at up to twice that pace | Without it, an agent that is busy for a third of the time would never catch up | |
| Lookups keep their connection for 30 s, not 2, and the schema until its catalog version changes. The settings query avoids `pg_settings` | Each lookup had about 5 ms of catalog queries. No gain in p99 is shown | A connection stays open longer |

In the product, the catch-up fell from 80% (53 to 116) to 27% (15 to 36). A minimum of 2 KiB gave the same there: 28% (22 to 34).

## What stands in the way

- **One WAL sender at the head costs 6 to 8%, or 0.07 ms,** without any query. No design that decodes on the primary was under 5% twice, at any speed. A slower catch-up cannot cost less than that.
- The buffer must grow with the round trip. At 0.25 ms it has 16 KiB, and from 1 ms on only the lower speed helps. No real network was measured.
- A sender that starts decodes from its slot's start, and fills its send buffer, at full speed. The testbed has only the second of those bursts.
- Through `standby_url`, all three arms were near zero, but the runs were too short for their controls.
