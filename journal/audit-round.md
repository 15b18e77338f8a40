# The audit round

## Problem

A busy copy is never a clean snapshot of the source at any position: parallel workers are ahead of the
watermark for some keys, and behind it for others. The round must still give an exact verified
position and exact gaps, without pausing anyone and without reading a store.

## Prior art weighed

| Alignment | Used by | Cost |
|---|---|---|
| Stop the target at a position, snapshot both | Vitess VDiff | Exact, but pauses replication, and takes hours |
| Send the checksum command through the log | CockroachDB, MongoDB dbCheck, pt-table-checksum | Exact, but the copy must execute it, which rules out indexes and unchanged appliers; each check rescans |
| Compare, wait, compare again | Riak Tictac (500 ms), AWS DMS (180 s), TiDB DM (30 min), Meta Polaris (1-10 min) | Lag longer than the wait reads as loss, and a key that keeps changing is never checked |
| Compare without alignment | pg_comparator | About 15,000 false differences per check at 5,000 updates/s and 3 s of lag |
| Track the gap-free prefix and the positions above it | Elasticsearch local checkpoints | Kept as the frontier; by itself it says nothing about content |

A Python model of the round measured how often the roots of a fault-free copy differ, over 20,000
rounds: 70% when the source is cut at the watermark, 56% when cut at the highest position that the
copy holds, and 0.2% when the copy sends its frontier. So the copy describes its in-flight edge.

## Stateless or stateful

The model's round is stateless: each request repeats the frontier above the last watermark, and an
override for every known gap. That makes failover trivial, but it was rejected on arithmetic. A
stalled worker on a 30,000 writes/s shard grows the frontier by up to that much each second, and a
copy that lost a million records would send 32 MB per round.

The source therefore keeps a **model** of each copy: its own state as of a cursor, plus the keys that
deviate from it. A round sends only what changed since the previous one. The cursor moves forward over
the history, and each history entry carries the version that it replaced, so an ordinary write costs
no index lookup.

The frontier is only a hint. The root digest alone decides whether the model is right, and narrowing
corrects it otherwise. That is why shared positions, bogus positions and lost messages need no
protocol of their own. A lost message restarts the session, which costs one scan on each side.

The frontier is sent as varint deltas, one byte per write. A Roaring bitmap is denser for a hot shard,
but its header alone is larger than the handful of positions that a typical shard has per round.

## What the oracle found

`AuditRoundPropertyTest` compares every round with a replay of the whole log.

- **A healthy copy was narrowed.** A late position was applied only if its key already deviated. A key
  that was absent and then deleted again does not deviate, yet a slow worker can still apply the write
  between the two. Late positions now look the key up.
- **Two wrong expectations, both about trimmed history.** A missed delete that has left the history is
  reported at the position of the left-over record. And a finding stays open if the only proof of its
  repair is a version below the history floor. Both are limits, and the test now states them.

The testbed found one more, in the monitor. A key that was repaired during a failover between source
agents stayed a finding for good, because a neighbouring range finding might have contained it. It now
closes as `merged` once every such range is itself a committed finding.

## Gap ages

The timeout is measured from the arrival of the first snapshot that shows a gap to the *reply* that
precedes the present snapshot. The stated age of a snapshot would be up to a second more exact, but a
request that waited in the socket of a paused source agent would then look fresh.

Under `max_applied`, damage at rest is confirmed at once only if the key was verified, and a new tracker had
verified nothing. A scenario that restarted a copy agent between a flip and the scrub therefore named it after 68 s
on P2's clock: the scrub's delay plus `gap_timeout`. The known gaps, which copy agents and monitors already hand to a
new tracker, now carry the position below which no entry was in flight. It counts only for a gap that is first seen
under a watermark at least as high, so a rebuilding copy still gets its timeout. Keeping the old tracker's value in
the source agent was simpler, but covers no failover. A flag for "this store fails its checksums" needs no state,
but would confirm a slow entry of the same shard.

A second scenario, with many deletes, missed five flips in RocksDB for the same sum. Each key had been deleted and
re-created, so its absence equalled an older version, which is the sign of a replay. A scan that omits damaged rows
now says so, and the gaps that appear in the round after it are not taken for a replay. The other conditions stand.

A third stalled a worker, and was `CAUGHT_UP` 3 s after a gap was first read. Beyond 32 unconfirmed gaps, those of
2 s share a group, which has the age of its youngest so that no heir confirms early. The oldest now form their own.

## Floods

Gaps are tracked by key, which is what makes exact findings and exports possible, up to a third of the
source agent's heap. The first idea for the overflow was to discard the model and sample it afresh in
each round; that would repeat the most expensive narrowing forever. Instead the model forgets the keys
that do not fit. The roots then keep differing, the extent of the mismatch is reported as one range,
and narrowing resumes as repairs make room. Every view-shard has a guaranteed allowance, so a flood
cannot starve a lone fault.
