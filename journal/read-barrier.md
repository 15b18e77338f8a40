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

## Disk writes that delayed reads

At peak load on a saturated disk, monitors answered `no_quorum` for 1 to 3 s, about 160 s into the load. Ratis takes a
snapshot every 4,096 entries, on the thread that applies the log and at the same index on every monitor, so a read
waited for its encoding and two `fsync` calls. That this caused those outages is inferred, not observed: a later run
that committed only 1,300 entries took no snapshot and had no outage at that time. In that run, sampling the monitors'
threads five times a second found no log sync that lasted 0.6 s.

| Was on a read's path | Now |
|---|---|
| Encoding, writing and syncing a snapshot | `SnapshotStore` copies the state and writes it on its own thread. Until it is durable, `takeSnapshot` returns -1, for which Ratis purges nothing and calls again after the next commit |
| Deleting old snapshots | On the same thread, after the write |
| Listing the snapshot directory, which Ratis does on every call for the latest snapshot until there is one: three times per read | The answer is cached |

Ratis does not sync the directory after it renames a snapshot, so the log could be purged first; the store now does.
Rolling and purging segments already ran on the log's own thread. They and the log's `fdatasync` delay the entry in
flight, and with it the reads that wait for that entry.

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
