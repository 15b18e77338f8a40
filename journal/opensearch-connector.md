# Following an OpenSearch index

## Problem

OpenSearch has no change feed. A search by `_seq_no` returns new versions, but no deletes; operations complete out
of order; and a sink commits its offsets before its writes are searchable.

## Finding changes

| Option | Result |
|---|---|
| Read every document in each round | 41 s for 500,000 documents. Kept for the first read and the scrub only |
| Resume from the local checkpoint after a later refresh, and compare counts below it | Not built. An idle index never refreshes again, so the checkpoint can stay unproven and everything above it is fetched in each round. A count alone also misses a late update, which adds one sequence number and removes another |
| Compare the sets of live sequence numbers | Chosen |

A round opens a point in time, and fetches what lies above the highest known sequence number. It then compares
exactly the numbers between that and the checkpoint known to be searchable (at most 8,192), and compares the count and
the sum of all. On a mismatch, histograms of fan-out 32 narrow it to single numbers. The sum makes a round linear in the
index size, about 0.1 s per 500,000 documents. A count alone would be cheaper, but would rest on the inference below.

## Unrefreshed writes

Requesting a refresh needs write privileges and changes the audited system, so searchability is inferred from the
shard statistics. Writes are searchable after two more external refreshes, because the first may have begun before
them, or when the indexing buffer is empty. A flush also empties the buffer, without showing anything to searches, so
internal refreshes are tracked too. The inference can be early while a refresh opens its reader; a false finding
would need that step to outlast two rounds.

## Wrong guesses

- The first version rejected `terminated_early` as a partial result. OpenSearch 3.5 sets it on complete aggregations
  with `size: 0` and no hit count.
- Sorting by `_seq_no` fails on an index that has no mapping yet, unless `unmapped_type` is set.
- The slow first read (63 s) was attributed to each page sorting all remaining documents. Bounding the pages gave 41 s
  in one run on a warmer server, and changed the scrub only from 31 and 33 s to 29 s, which is within the noise of the
  shared machine. The bound stays because it removes a quadratic term. The remaining cost was not profiled.
- Judging searchability by the mapping alone would accept documents written before their field was mapped. Named
  `exists` queries were added for them.
