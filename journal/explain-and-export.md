# Answering for one key, and listing a million

## Problem

A verdict covers a view-shard, but an operator asks about one record, and then needs every affected key. Monitors hold
only ranges and counts. Only a source agent's audit session knows keys, and its model of the copy is a guess while a
round narrows.

## Decisions

- **Ask the source agent, not the copy.** The model already states what the copy holds for any key, proven by the root
  digest, so a query reads no store. It is used only after a complete round and before the next opens. A query that
  arrives during narrowing waits up to 500 ms, and is otherwise `unknown`. `KeyInspectionPropertyTest` holds the answers
  against the oracle, also in the middle of narrowing.
- **Search every shard.** The partitioner of the source is not known, so each source agent probes the index of each of
  its shards. The search ends once every shard is covered and the key is found. An absence waits for every agent,
  because a key that only a copy holds is known to just one of a shard's two agents.
- **Page by cursor.** Each page selects the 50,000 lowest (position, key ID) pairs above the last. That costs one pass over
  the gaps for each page, but the agent keeps no state for an export.
- **Never alter a key in CSV.** A leading apostrophe stops formulas, but a resync would then use the wrong key. Such a
  cell is left empty, and `key_hex` has the key. Base64 was the first plan; it can itself begin with `+`.

No alternative was built and timed.

## Measurements

Both ran once, with a monitor, two source agents and two copy agents in one JVM (`InProcessCluster`, one round a second,
`-XX:ActiveProcessorCount=4`), on a 32-core machine whose load average was 70 to 110 from other work. They are upper
bounds, and should be repeated on an idle machine.

| Operation | Result |
|---|---|
| 1,000 sequential `explain` requests by random key, without warm-up; 10,000 shards, 2 views | p50 57 ms, p99 360 ms |
| The next 1,000 | p50 27 ms, p99 77 ms; the target of p99 under 50 ms was missed |
| 12 such requests with the shard given | 31 to 82 ms |
| 8 requests for one verdict, for comparison | 6 to 103 ms |
| Export of 1,000,000 keys of one view-shard | 47 s; all keys distinct |

Neither was profiled. The search takes the lock of each of an agent's shards in turn, 10,000 here, and audit rounds hold
the same locks.
