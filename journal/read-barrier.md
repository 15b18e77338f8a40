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

A leader's response [lowers that position](#entries-in-flight), but none is needed. With no entry in flight, reads
continue during an election. One read is in flight at a time, shared by all requests that arrived before it began;
a request never joins a read that has begun.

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
Rolling and purging segments already ran on the log's own thread.

## Entries in flight

The outages recurred without snapshots. A read waited for the last *appended* entry, so one slow `fdatasync` of the log
blocked the reads of every monitor. `SlowDiskTest` blocks that sync, and got `no_quorum` after 2 s. That the same
happened at peak load is inferred; the full-size scenario was not traced.

In Ratis 3.3.1, a follower acknowledges after its sync, the leader counts its own flush index, and each monitor caps its
commit index at its own flush index (`RaftLogBase.updateCommitIndex`). Heartbeats do not wait for a sync.

| Wait for | Assessment |
|---|---|
| The highest *flushed* entry of a majority | Helps only while no responder has finished its sync. The flush index also falls only after a truncation has run, so for a while it covers unsynced entries. Not built |
| The highest commit index of *all* monitors | Stops helping when one is down, and a restart forgets that index. Not built |
| The leader's commit bound | Chosen |

A leader's status names the last entry of its log that is committed or of an earlier term. `ReadQuorum` uses this bound if no
responder of a majority holds an entry of a later term. An entry that was committed before the read is then at or before it:

| Committed by | Because |
|---|---|
| This leader | Its commit index covers the entry |
| An earlier leader | The entry is in this leader's log, with an earlier term |
| A later leader | Impossible: a majority would hold an entry of that term |

This needs no clock, and nothing of a restarted monitor's disk beyond the design above. The simulation runs the same class:
40,000 seeds pass, and without the comparison of terms 3 of 20,000 violate `P4_FINDING_STAYS_UNTIL_REPAIR`.

While a finding waits for its commit, its view-shard is `gap_unconfirmed`. Monitors that can never commit would thus look
ready, so a leader withdraws its bound once an entry has waited for 15 s.

## A slower disk on one monitor

`no_quorum` periods remained at peak load. Three facts from the source of Ratis 3.3.1 explain how they can arise:

- A follower chains its appends (`NavigableIndices.append`), so it syncs once for each request, and the leader sends several
  requests at once. A follower whose sync takes longer than the interval between entries falls behind without bound.
- A monitor applies nothing above its own flush index, so its reads wait for its disk although a majority has the entry.
- The same cap holds for the leader's commit index. Heartbeats go on, so nobody replaces a leader whose disk is stalled.

| Option | Assessment |
|---|---|
| One outstanding append for each follower | The next request then holds all new entries, which bounds the follower's log to two syncs behind. Kept, because a failover needs that log. Not sufficient |
| Forward the HTTP request to the leader | Needs the client's token on another node, does nothing for the monitor's own use of its state, and fails without a leader. Not built |
| Ratis's unsafe flush | Acknowledges before the sync, which breaks P4. Not built |
| Fetch the committed entries from a peer, and apply them in memory | Chosen |
| The leader resigns when its sync has been pending for 3 s, and a majority has synced more | Chosen. Without that majority, a successor could not commit its first entry, for which every read waits |

Three monitors and a fake agent ran in one JVM, on a shared machine. `LogSyncStall` delayed the syncs, the agent reported about
two changes a second, and one client for each monitor read ten times a second for 40 s. The harness was temporary. Each cell
is one run: the replies with `no_quorum`, of all replies, and the slowest reply.

| Syncs | Before | One outstanding append | Fetching and resigning | All three |
|---|---|---|---|---|
| 400 ms on one follower, 300 ms on the others | 0 of 508, 0.9 s | 0 of 474, 0.9 s | 0 of 991, 0.13 s | 0 of 939, 0.12 s |
| 800 ms and 600 ms | 93 of 516, 2 s | 12 of 438, 2 s | 0 of 972, 0.11 s | 0 of 877, 0.15 s |
| Random, up to 1.5 s | 15 of 530, 2 s | 1 of 496, 2 s | 0 of 1,036, 0.10 s | 0 of 986, 0.12 s |
| One follower stalled | 109 of 533, 2 s | 106 of 497, 2 s | 0 of 1,000, 0.12 s | 0 of 944, 0.13 s |
| The leader stalled | 194 of 596, no finding committed | 195 of 573, none | 0 of 1,005, 158 findings | 0 of 999, 158 findings |

The first row was expected to fail, as it had in an earlier harness with more entries a second. At two a second, a sync of 400 ms
keeps up. A first version of the random test also passed on the old code, because it waited for each finding before it added the
next gap. None of this was run at full size, and what slows the disks there is still a guess.

The state can now be ahead of the log (`AppliedState`), which needs four rules:

| Rule | Otherwise |
|---|---|
| A monitor reports its log's position, never its state's | It would count as holding an entry that a power loss removes |
| A snapshot is captured at once, but written only when the log has reached it | Ratis refuses a snapshot above its applied index. Skipping it instead would never purge the log of a follower that is always ahead |
| A leader's snapshot that the state already reflects is not restored | A finding that a client has read would vanish for a moment |
| Fetching stops before a change of members | The read would use a majority of the wrong members |

## What can still cause `no_quorum`

| Cause | Affects |
|---|---|
| A follower's disk is stalled across a change of members, or its peers have just purged the entry after its state | That follower |
| A commit takes over 15 s | All |
| The leader fails with an entry in flight, and the election takes over 2 s | All |
| Ratis syncs `raft-meta.conf` on the applying thread, after each election and change of members | That monitor |
| No majority responds within 2 s: a partition, a pause or no CPU time. A peer with 32 unanswered calls is skipped | That monitor |
| [Recovery](monitor-recovery.md) after a start, a failed or diverged log, or an unrecorded loss | That monitor |
| A rebuild of the findings | Its view-shards |

One slow follower should be rare on a shared disk. Three files on one busy ext4 disk were synced at the same moment, 11,695
times. Of the 21 rounds that took over 100 ms, the last two syncs ended within 50 ms of each other in 20. None took over
0.5 s, so this says little about longer stalls.

A read takes these locks, none of which is held across a disk write in normal operation: the barrier's, the applied
position's, `CommitTracker`'s, `ReachedAgents`', Ratis's for its configuration and its log, and the state's. The log's lock
does wait for the disk once the write queue is full, but the proposer appends one batch at a time. Votes are synced under
the server's lock, which no read takes. The evidence file is written outside the state's lock.

The JVM's own `hsperfdata` file is memory-mapped and written in collection pauses, so a saturated disk can prolong them. We
did not observe that, and turned the file off as a precaution.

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
