# Agent checkpoints

## Problem

A restarted agent read its stores from the start. That time grows with the records on a host, and for
a source with the length of its log.
The alternatives below were rejected by calculation or by a counterexample; none of them was built.

## Tables are saved as memory images

`KeyTable` keeps keys in hash order, so inserting a saved table into a growing one piles every key at
its start and takes quadratic time. An image needs no insertion. It costs the empty slots, up to a
third of the file, and ties the format version to the slot layout.

## A copy checkpoint without a stall

A connector has one resume point for all shards of a store, so all indexes must be saved as of one read.

- Write everything between two reads: 3 GB at 67M records, which stops rounds for seconds.
- Copy on write: at 30,000 random writes/s a shard's 21,000 pages are nearly all dirty within two
  seconds, so this doubles the memory.
- Chosen: write a few shards after each read, append later changes of the written shards as a redo
  log, and end with the resume point. Memory stays constant. The log costs 53 bytes per change.

Lucene's own state is still written in one step.

## The scrub's progress is not saved

The plan was to save when the last pass began, so that a restart keeps the deadline. Counterexample:
checkpoint, bit flip, scrub, finding, crash. The restored index predates the flip, the saved time says
that storage was checked, and the first round closes the finding. A marker written when the damage is
found does not survive an old disk. So a restored shard waits for one unpaced pass. This also covers
an agent that crashes repeatedly. The price is that restart time grows with the store's bytes, at the
speed of the scrub; a host with more than about 8 GiB misses 10 s at the default `scrub_max_rate`.

## Entries above the resume point are undone

A reader may have delivered entries above its last head. Keeping them and ignoring their redelivery is
wrong if the source loses them during the downtime, since the resume token vouches for the log only
through the head. The history has each replaced version, so loading undoes them.

## Thousands of small files

Each file counted as at least 4 MiB of the write budget, to limit fsync calls. That is four files per second: an agent
with 267 shards had saved 181 after a minute, and one with 2,667 needs 11 minutes, which was also the interval of its
copy checkpoints. Files under 4 MiB are now not synced, and count as at least 128 KiB. One file for all shards would
have to be rewritten whole, and would be lost whole when the assignment changes.
Since checkpoints release a source's log, small files are synced too; see [continuous-history.md](continuous-history.md).

## Where a restart's time goes

`large-shard.yaml` first took 17 s for the copy agent and 9 s for the source agent, on three busy cores. On four to
eight cores the same restart code took about 8 s and 6 s, so the miss was contention for the cores and the disk. The copy
agent's 8.1 s were 2.6 s for the JVM, 1.3 s to load 850 MiB of checkpoints, 1.6 s for the first read, and 2.4 s for the
scrub, the first round and the monitor's poll. The end of the scrub now wakes the store's thread, which saves half a
round interval by calculation; that is below the difference between two runs.

## Not done

The first scrub starts only after the first read, because the connectors' scrubs need what that read found.
Agents use no class data archive, which could save part of the JVM's start.

After a failed read the index may hold half of that read, and the reader's state is unknown, so the
store is scanned again. Reloading the checkpoint instead would cost a load per retry.

## The files as built

| File in `<data_directory>/checkpoints` | Holds | Valid for |
|---|---|---|
| `source-<shard>` | Key index, key names, history ID and resume point. Of the change history: the last 2 minutes, the last 65,536 entries, and all that a copy still needs | The same `hash_seed` and source options, except credentials, Kafka's brokers and `properties`, and rates |
| `copy-<hash>` | The indexes and stored watermarks of one store, and the connector's resume point | The same store options, shards, `health_url`, `hash_seed` and projection |
| `gaps-<hash>` | The gaps of one store with their ages, and its inferred watermarks. The monitors keep a backup | The same |

Each file has a format version and a CRC-32C, and is synced before it replaces the previous one. Only then may the source
drop the log that precedes it. A damaged file is discarded with a warning, and the connector checks each resume point against the
store. An old checkpoint is valid, only slower. Files that the configuration does not use are deleted at the next start or reload.

Checkpoints are written after a rebuild, on a clean shutdown, and periodically: every 60 to 75 rounds, or rarely enough that the
agent averages 16 MiB/s. An unchanged one is written hourly. A source that retains much log for an agent gets one at once.
Gaps are written every 5 rounds. Rounds continue meanwhile; a source shard of 2M records is locked for about 0.1 s.

Commit times keep their ages across a restart, plus the downtime by the host's wall clock. If that
clock steps back meanwhile, the lag of a copy is understated by at most the downtime.
