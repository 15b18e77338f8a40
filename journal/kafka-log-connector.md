# Auditing a broker's log files

**Problem.** A consumer reads only the leader, so a follower can rot unseen until it is elected. Reading the files
shows every replica, but they also hold records that are not committed and may be truncated.

The options below were compared by reasoning; only the chosen ones were built.

## Proving that a record is committed

| Option | Outcome |
|---|---|
| Deliver the whole log, with the checkpoint as the watermark | An uncommitted record replaces the right version of its key, and is judged as corrupt. |
| `replication-offset-checkpoint` alone | Sound, but 5 s old by default, which is the whole of `max_lag`. Kept as the fallback. |
| The leader's high watermark alone | A deposed leader can hold other records below it. |
| A `Fetch` from the replica itself | Sound and fresh, but needs Kafka's internal network client. |
| The leader's high watermark, once `leader-epoch-checkpoint` shows that the replica has entered that epoch | Chosen: a replica truncates before it enters an epoch. |

## The scrub

Checking each batch against its own CRC misses a deleted segment, a flipped base offset and a repair. The reader
instead keeps one CRC-32C per segment, over the bytes that it decoded, and the scrub compares that. Every difference
has one remedy, which is to decode the partition again. The price is a decode after each compaction; that has not
been measured on large partitions.

## Naming the record

Dropping a failed batch would name up to thousands of intact records, and decoding it as it is would trust damaged
lengths and keys. The CRC syndrome of a single flipped bit determines its position, so the reader corrects a copy,
decodes that, and marks the one record. A test flips each bit of a batch from its version byte on. Heavier damage can
imitate one bit with a probability of about the batch's bit count over 2^32.

## Liveness

A TCP connect succeeds against a stopped process, because the kernel completes the handshake. The `tcp://` probe
therefore closes its sending side, and waits for the server to react.

## What went wrong

- A test that flips a bit in the leader's file showed that the source reader did not recognize the client's message
  for a corrupt batch, so it did not fail that shard alone. It now does, and states the offset.
- A scenario flipped a bit in a key that was then overwritten, which leaves no finding. That replica later became the
  leader, and a wiped follower could not copy the batch: it stayed `LAGGING`. Damage to overwritten records is harmless
  for the latest state but not for replication, and nothing reports it yet.

## Restart

After a source agent's restart at peak load, its broker's 4,000 view-shards stayed `UNKNOWN` for two minutes. The
connector saved no resume point, so it decoded the whole log, on one thread. Meanwhile the same process rebuilt most
of its source shards, which had no checkpoint yet ([agent-checkpoints.md](agent-checkpoints.md)).

The checkpoint now holds each cursor and the checksums of the bytes before it. `CRC32C` cannot be restored from a
value, so a resumed cursor begins a new range of its segment. The scrub that precedes a restored shard's first round
compares those checksums, and so finds whatever changed during the downtime.

The reader alone, on 4,000 partitions with 4M entries (1.2 GB, in the page cache) and three shared cores, in three
alternating runs:

| Start | Seconds |
|---|---|
| Scan on one thread, as before | 7.4, 8.3, 7.2 |
| Scan on three threads | 4.6, 4.3, 3.4 |
| Resume with nothing appended, and a scrub pass without `scrub_max_rate` | 0.7, 0.7, 0.6 |

## A lag that the checker called wrong

The checker assumed that a broker has caught up 30 s after its return. To test that, a run with 12 shards killed a
broker for 20 s and throttled its replication of the hot shard (`follower.replication.throttled.rate`). The old rule
gave 71 `wrong_lag` violations, all for that replica, as in the run at peak load. The first had the verified
position 112,013, while the broker itself stated the log end offset 112,014: the auditor was right. The checker now samples
the end offsets, and the same recording passes. It also gained an upper bound for a trailing replica's verified
position and a lower bound for its lag. The run at peak load recorded no end offsets, so its cause is inferred.

## A lag that was wrong

On a saturated machine, a later run had 608 `wrong_lag` violations: replicas that held every record were `LAGGING` by
5.5 s. A read took 3.5 s, and the heads arrived after its 300 ms wait, so each read was limited by the heads of the one
before. A replica with undelivered bytes and no head of the last 3 s then became `UNKNOWN`, which [left two causes](bugs/kafka-r3-2.md).

## Reads and events as built

The copy holds the latest committed record of each key. A record counts as committed if it lies below the high
watermark in the broker's checkpoint file, or below that of the leader once the replica has entered the leader's
epoch; `bootstrap_servers` is therefore required. Open transactions hold back the watermark, and aborted ones are skipped.

Each read costs two `stat` calls for an idle partition, and one `ListOffsets` entry for one with new bytes. No file
stays open. The scrub compares a CRC-32C of each segment with that of the bytes that were decoded, and a partition
that differs is decoded again. Partitions are decoded on half of the host's cores, at most eight. The agent's
checkpoint holds each partition's position and those checksums, so a restart decodes only
what was appended since.

| Event | Result |
|---|---|
| One flipped bit in a record | That record is `corrupt`, until its key is written again or the log is replicated again. |
| One flipped bit in a compressed batch, or under the CRC in a batch header | Every live record of the batch is `corrupt`. |
| More damage to a batch, or a deleted segment | Its live records are `absent` or `stale`. |
| Damaged length or base offset | The loss can extend to the end of the segment. |
| The readable log ends below two successive checkpoints | The records in between are missing. |
| Truncation, compaction, re-created topic, wiped and refilled directory | The partition is decoded again. |
| No leader has answered for 5 s about records above the checkpoint | That shard is `UNKNOWN`, because its lag would be overstated. |
| No directory for the partition, or a TOAST placeholder whose value is gone | That shard is `UNKNOWN`. |
| A Debezium truncation in a topic with several partitions | Every shard is `UNKNOWN`, because the other partitions' logs do not show it. |
| The first segment is gone | Retention explains it up to the first offset that is too young ([K87](bugs/K87.md)). |

- A consumer cannot read any record of a damaged batch, but only the record with the flipped bit is named. A flip in
  an overwritten record is therefore not reported, although no follower can copy that batch while this replica leads.
- Decoding a partition again delays the other shards of the same copy. It follows each compaction.
- The scrub reads through the page cache, so it sees a page on disk only once that page has been evicted.

## Retention without a scan

Replicas took minutes to return on busy cores. Reading the code showed two causes.

| Cause | Change |
|---|---|
| Each removed segment made the reader decode the whole replica again, and one that was removed during that scan restarted it. A scan that is slower than the interval between removals never ends | The cursor forgets passed segments that are gone from the start of the log, and the index deletes the records below the new start (`deleteRecordsBelow`), in one pass over its table |
| A long read yielded only once no other replica waited, so no replica had a verdict until all but the last were decoded | The long reads share 0.7 s of each poll |

Keeping each segment's keys in the reader was rejected: it would grow with the log. A compaction still needs the scan, since only decoding shows that it has kept every latest record.

## Freshness at peak load

All runs are model-run, with `ledgerfield-failures.yaml` and 2M initial records unless they say otherwise. Each agent audits 4,000 replicas,
of which 3,600 change in each read. A temporary log line timed each read and each scrub pass.

| Symptom | Cause, as measured before these changes |
|---|---|
| Verdicts over 5 s old in the first 40 s, on one machine | The machine was 2% idle, and the agents' threads waited 4.5 times as long as they ran. A read took 0.9 s for heads, 1.3 to 2.1 s to decode and about 1.2 s to open rounds, and a verdict is up to two reads old. Later a read took 1.4 s |
| The hot replica | Its decoding reached the 0.7 s after which it yields in every read. One thread had about a fifth of a core |
| `scrub_overdue` | One thread read 4,000 files in turn, and each direct read first waits for the file's appends to be written. Passes of 2 to 4 GB took 24 to 44 s; the limit is 27 s |
| 35 s from a restart to the end of the first reads, on 8 cores beside the broker | 3.9 s for the gap tables, whose loading was quadratic; 2.8 s for the index; 28 s to decode 7M records. Only then did the scrub start, which the verdicts wait for |
| A third of the agent's allocation | `leader-epoch-checkpoint` was read for each changed replica in each read |

An agent had 3.5 to 4.1 GB resident, so the 9.5 GB of an earlier run did not recur. It was not examined.

The reader alone was timed on four cores, with 4,000 partitions and that scenario's skew. "Saturated" adds 14 busy loops. Each figure is one run, or two.

| Change | Before | After | Cost |
|---|---|---|---|
| The scrub reads eight segments at once: a pass of 1.2 GB with unwritten appends | 4.0, 4.0 s; saturated 13.3 s | 2.1, 2.4 s; saturated 5.6, 8.9 s | 3.6 CPU seconds instead of 2.0, in mappings and page faults |
| A resumed replica shares the time of long reads, and the largest backlogs keep their threads: 3M records | 4.5, 4.1 s; saturated 16.8 s | 3.8, 3.7 s; saturated 16.8 s | A replica with a gap also waits for a pass that follows its backlog |
| Further threads hash and index the largest backlogs: the same | Saturated 16.8 s, the last 4 s for the hot replica alone | 13.8 s, without such a tail | Up to a quarter of the cores more, and 11% more CPU time in that run |
| The leader epoch comes from the last decoded batch | 11 of 34 GB allocated in a minute | No file is read while the leader stays. The audit thread had 79 CPU seconds in a run instead of 124, with the other changes | |
| A checkpoint follows as many changes as the index has records | A replay of 75 s of writes | At most about 30 s, plus the downtime | The file had 203 MB instead of 89, with its redo log, and took 8.1 s to load instead of 2.8 |

A reduced scenario (600 shards, 7,000 writes/s, four saturated cores) failed before the changes, because the hot replica was `UNKNOWN` for 18 s after its agent's
return. It passed after them, with 15 s, of which the checker excuses 10. That is one run each.

**At full size the restart has not improved.** On separate machines at 8c51d7ff, no sample was `scrub_overdue`, and 99.70% were fresh: 31,133 were over 5 s old in the first 40 s, in views
that the checker does not name. The first reads again ended 35 s after the agent listened, and the replicas were fresh after 58 s.

**What stands in the way** is the CPU of the broker's machine. It was 12% idle and lost 17% to its host; the agent had three cores, and its threads waited three times
as long as they ran. The replay took 11 of the agent's 71 CPU seconds in those 23 s. The rest was the compilers, the collector and the source role, which fetched 974 shards from its peers.
The steps are also in series: gap tables, index, the leaders' first answer, a read of at least 1,024 offsets of each replica, and then the scrub.

Not built:

- Request the heads during the previous read's rounds. By calculation that lowers a verdict's age by a tenth, and overstates lag.
- Hash only the latest record of each key in a backlog. The pass that finds them costs about what it saves.
- G1 took 242 of the source agents' 1,619 CPU seconds, and marked every 3 s with 300 MB live. The monitor's occupancy threshold may apply to them too.

**Wrong guesses.** I expected a convoy on the store's fair lock, but one starved thread explained the hot replica. Keeping that thread on it gained nothing by itself.
