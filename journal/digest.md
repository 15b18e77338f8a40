# The digest

## Problem

Two processes must decide, every second and for 20,000 view-shards, whether they hold the same live
records, and if not, which differ. A shard at peak rewrites all of its 2M records every 67 s, so the
digest must follow overwrites, and nothing in it may grow with the log.

## Prior art weighed

| Design | Used by | Why not, or what was kept |
|---|---|---|
| XOR of CRC32 per chunk | pt-table-checksum, TiDB sync-diff-inspector | CRC is linear, so the same edit to an even number of rows cancels; TiDB called two tables equal whose four rows were all ten minutes off. XOR also cancels a duplicated row |
| XOR of a 4-byte hash of key and version, updated per write | Riak Tictac | Kept: updating by delta, and descending from root to keys. Rejected: 32 bits collide at this size, and a version hash misses wrong content |
| Merkle tree built per run | Cassandra repair | Reads everything each time, at 0.5-0.9M rows/s per core: over a minute of CPU per host and check |
| Lattice hash, subtract old and add new | Meta LtHash, Solana | Kept: the update rule. Rejected: 2 KiB per element is 2 GB/s of hash output at 1M applies/s, and buys resistance to an attacker, which is not the threat |
| Keyed modular sum with a count | Clarke et al. (MSet-Add), Negentropy | Chosen: safe for multisets, 24 bytes |
| Invertible sketches | ScyllaDB (IBLT), minisketch | They save round trips, but a round trip costs about a millisecond here and a mismatch is rare. A sketch also has a capacity, and floods need the descent anyway |

## Decision

The digest is a count and a sum modulo 2^128 of a hash over (key ID, position, fingerprint).

- **The key ID** is a seeded 128-bit XXH3. With 64 bits, some shard of the fleet would have a
  collision with probability 4 x 10^-4.
- **The fingerprint** is 64 bits and leaves out the position, so that right content under another
  position can be recognized. It is a sum of one mixed term per row, whose low byte counts rows. That
  leaves 56 bits against a corrupt record, and tells a duplicate from other damage for free.
- **The 128-bit element hash is not stored.** It is recomputed from the slot, which keeps a slot at 32
  bytes. The table grows by a quarter at a load of 0.85, so a record costs 38 to 47 bytes.

## Buckets: 64 running ones, finer ones on demand

The first plan was a running digest per 4,096 positions. It was dropped before it was built, for two
reasons.

1. In a long log every cold record ends up alone in its bucket, which adds 32 bytes per record.
2. Naming the records of a mismatched bucket needs a scan of the key index in any case, because no
   index leads from a position to a key. Fine buckets would save one or two scans of three.

So each side keeps 64 aligned buckets per view-shard (1.5 KiB), and merges pairs when the log outgrows
them. Deeper levels are computed in one scan for all mismatched ranges. Within a single position,
such as a table snapshot, ranges split by key ID instead.

The source keeps its running digest per copy, not per projection: see [the audit round](audit-round.md).

## The copy updates its digest once per round

Narrowing needs a snapshot that stays fixed while storage moves on. Blocking the store's reader would
let one slow source agent delay every shard of that store. Instead, the first change of a key in a
round saves its old version in an undo log. The log is the pinned snapshot, it is the list of changes
to send, and it means a hot key costs one digest update per round.
