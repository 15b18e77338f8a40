# Looking for a replayed version in the retained log

## Problem

In a copy without a watermark, content that no known version explains is damage. The history keeps five minutes, so an applier that replays
older entries was `MISSING` ([K21](bugs/K21.md)). A stored position told the two apart, but made a foreign record with an old position only overdue.
The source's log usually still has the version. It has no index by key, and may hold weeks.

## Options

| Option | Outcome |
|---|---|
| A filter of dropped fingerprints | Not built: it adds work to every write, grows with the log, and lacks the versions from before the installation |
| `record_overdue` for every key with dropped versions | Not built: it ends P2 for each updated row |
| Read the whole log before each finding | Not built: at 8 MiB/s per broker, 45 s cover 360 MiB |
| Sample the log for a limited time, and go on while it explains records (chosen) | Model-run: 0 of 1,500 replay seeds fail, against 2 of 500 without it |

## The search

- **Which records.** Without a stored watermark: unexplained content without a position, or with one below the key's oldest known version; and a record that was
  held and removed, which a replayed delete explains. Under any watermark: the same, while `history_max_size` has cut the history ([L30](bugs/L30.md)).
  A late record, and damage that keeps its position, cost no read. Nor does a key's first round.
- **Where.** A stored position limits the search to the 1,024 positions up to it. Otherwise the first page is the oldest, since a consumer that has lost
  its offsets starts there. The others sample the logarithm of the distance from the history's floor, and a match continues on both sides.
- **How long.** A pass ends when it has read its range, or after half of `gap_timeout` without a match. Meanwhile a gap ages, but is not confirmed early.
  It times out as usual, unless its search began less than a sixth of `gap_timeout` ago or another record has matched within half of it. The timeout
  stays with the copy agent, so a failover or a key that keeps changing cannot postpone a finding for good.
- **A found delete extends nothing.** A truncated or restored copy has many keys that were once deleted, and its losses would wait for the end of the log.
- **A refutation** needs every entry of the range: none trimmed or undecodable, and no compaction policy.

## Cost

A healthy view reads nothing, and each round has one more comparison. Behind Kafka, damage to a copy without a watermark and without positions is confirmed after the
search: within three rounds for a log of 300 entries, and after 26 for one that cannot be read in time (`ReplaySearchTest`), instead of two.
The reads share the broker's `bulk_read_mib_per_second` with backlogs, and one thread of the agent serves all shards in turn. A lost record whose key has a delete in the log is `record_overdue`, as it already was if the history had that delete.

## Wrong guesses

The first replay seeds found nothing: a replay in the first 90 s meets a history that is not trimmed yet. They now have a short history, and replay late.
