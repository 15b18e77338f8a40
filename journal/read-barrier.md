# How a monitor shows that its findings are current

## Problem

Once a client has read a finding from one monitor, no other may omit it. So each response must reflect every
entry that was committed before the request arrived, and that check must be cheap enough for every query.

## Options

| Option | Assessment |
|---|---|
| The linearizable read of Ratis 3.3.1 | The first plan. Rejected after reading the source; see below |
| A leader lease | Depends on clocks, and followers still need a call to the leader. Not built |
| Commit a no-op entry for each batch of reads | Correct, but reads then cost an `fdatasync` on a majority and grow the log. Not built |
| Read the last log position from a majority | Chosen |

`ReadIndexHeartbeats.addAppendEntriesListener` returns no listener if the commit index is at most one that
was acknowledged before, and `LeaderStateImpl.getReadIndex` then answers at once. Our log is idle most of the
time, so that is the usual path. A leader that was paused or partitioned would answer without contacting
anyone until it noticed that it was deposed, while its successor commits findings. This is from the source;
we did not reproduce it.

## Design

The monitor asks all monitors for the (term, index) of their last log entry, takes the highest among the first
majority to answer, and waits until it has applied an entry at or after it. A committed entry is in a
majority's logs, so it is at or before that position. An uncommitted last entry is either committed soon or
superseded by the first entry of a later term, so the wait ends.

No leader takes part. With no entry in flight, reads continue during an election. One read is in flight at a
time, shared by all requests that arrived before it began; a request never joins a read that has begun.

The argument assumes that a monitor's log contains what that monitor acknowledged. A monitor with an old or
empty disk does not count until it has caught up (monitor-recovery.md).

## Measurement

Three monitors, one fake agent with 20,000 view-shards and an open-loop HTTP/2 client ran in one JVM, on a
shared 32-core machine with a load average of about 19. The harness was temporary and is not in the tree. All
queries went to one monitor.

| Load | p50 | p99 |
|---|---|---|
| 2,000 verdicts/s, first 3 s of a cold JVM | 10.8 ms | 464 ms |
| 10,000 verdicts/s, next 3 s | 7.3 ms | 45 ms |
| 10,000 verdicts/s, three more runs of 3 s | 2.4 to 3.1 ms | 19 to 23 ms |

The full status (8.2 MB) took 496 ms at first, then 116 to 217 ms. The goal of 10 ms at p99 was not met, and
the tail was not profiled. One suspect is the state's write lock, which this agent holds for 20,000 reports at
a time.
