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

## Bounding responses

Pages of 1,000 documents killed a node with the default heap at 500 KB a document. A search has no byte limit, and
no size is indexed.

| Option | Result |
|---|---|
| Derive the page size from earlier pages | Not built: large documents after small ones still give one huge page |
| A small fixed page | Kept for clusters that refuse scripts, at 16 documents |
| A script field that returns small documents, and the size of large ones | Not built: the script's map rounds decimals |
| List sequence numbers with a size from a script, then fetch by those numbers | Chosen. The scrub knows the sizes, and needs no listing |

Pages are now independent requests, so they can later be fetched in parallel. `filter_path` is not used on searches,
because it rewrites `_source`.

The listing costs half as much again as the read. For 500,000 documents of 290 bytes, run alternately at load average
20 to 35:

| Version | First read (s) | Scrub (s) | Heap per document |
|---|---|---|---|
| Unbounded pages | 32.8 (cold), 18.9, 20.5, 16.5, 20.7, 21.6 | 13.5 to 18.5 | 150 bytes |
| Listings of 4,000 (kept) | 29.3, 31.6, 28.7 | 13.9 to 17.6 | 255 bytes, with the merging of replicas |
| Listings of 1,000 | 38.4, 33.0, 40.4 | 14.7 to 16.9 | The same |

## Replicas

A view for each replica left the default blind to half of the searches. Rows of all replicas in one view would look
like duplicates, so `ReplicaMerger` emits the oldest state, and a damaged row only on proof.

A first rule called a difference damage once every replica had refreshed past the time at which it was seen. That is
wrong for a short-lived document: one replica can refresh before its insert and again after its delete, and so never
changes. The bound is now sampled only after the lacking replica has shown the insert. No request to a real cluster
makes a replica lose an operation, so `ReplicaMergerTest` models that; a flipped bit is tested on real nodes.

## Refresh without the interval

After a flush, the first version waited two refresh intervals and then took the writes for searchable. The index API
reports 1 s under `cluster.default.index.refresh_interval`, which gave false findings; a late refresh would have too.
`_segments` marks the segments that searches use, and `docs.count` comes from the internal reader, so the two show a
hidden write directly. A first version ignored the segments of an outdated commit, and so missed a flushed insert that
an unrefreshed delete offsets; see [the review](public-reports-indexes.md).

## Requests as built

A round makes up to six requests, and at least four for each replica of each index shard. It fetches the changed
documents, and sums `_seq_no` over all live ones; only a different count or sum starts a search for deletes. These
searches keep a shard from becoming search-idle. The scrub re-reads every `_source` of every replica once per
`scrub_period`; if it cannot, the view is `UNKNOWN` (`scrub_overdue`), and the detail names the period to set.

A script measures documents before they are fetched, so that a response holds 4 MiB of them, or a single larger one. A
cluster that refuses inline scripts is read 16 documents at a time. A request that gets 429, 502, 503 or 504 is repeated
for 5 s with growing delays. After a failed read the view is `UNKNOWN`, and the next read continues where it stopped.
The index is read in full after a restart of the agent, a restore or a change of the alias; a replica, after it moves
or its primary changes.
