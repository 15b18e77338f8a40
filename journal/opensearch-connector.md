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

## At size

A reader made one request at a time, and summed every live sequence number in each round.

- **Concurrent searches.** A histogram cuts the new sequence numbers into chunks of 3,000 documents, of which four are listed and fetched
  at once. Index shards and the scrub's pages share that limit.
- **Rounds.** The sum now covers only what follows the checkpoint that was searchable 5 s ago, and a count finds deletes. Each scrub pass,
  a failed read and an alias filter bring back the full sum, which relies on no inference. A replica whose statistics have settled is not searched.
  A delete still costs histograms over the whole shard.
- **File checksums.** Under `data_path` the scrub verifies each segment file's CRC-32. The ID of the last commit tells which replica
  the directory holds. Only a failed file causes a re-read; if that finds no changed document, the view is `UNKNOWN`.
- **Checkpoint.** It holds every row, and is written between two reads: 1.3 to 2.7 s for 2M, and 3.3 to 8.0 s to resume. Above 3M rows none is
  written, since that pause would approach `max_verdict_age`. A node can reuse uncommitted sequence numbers after a crash, which file
  checksums do not show, so with `data_path` those documents are read again.

`ReaderBenchmark` (in the connector's tests), one node with one shard and a 2 GiB heap. Node and reader shared 8 vCPUs with other builds, at a load
average of 37 to 190 on 32, so only large differences mean anything. Each run leaves 60,000 updates for the next. Runs are in order.

| Documents | Version | First read (s) | Its node CPU (s) | Scrub (s) | Idle round (ms) | 30,000 updates (s) |
|---|---|---|---|---|---|---|
| 500,000, never updated | New | 8.0 | 21 | 3.1 | 9 | 0.8, 0.9 |
| 500,000 | Old | 41.9 | 32 | 19.9 | 33 | 1.9, 1.9 |
| | New, one search at a time | 39.5 | 44 | 23.0 | 10 | 2.2, 2.1 |
| | New, `data_path` | 11.8 | 30 | 0.2 | 7 | 0.6, 0.6 |
| | Old | 39.0 | 29 | 23.0 | 49 | 2.4, 2.0 |
| | New | 23.5 | 30 | 13.2 | 17 | 1.6, 1.5 |
| | Old | 52.4 | 26 | 28.1 | 59 | 4.0, 2.6 |
| 2M, never updated | New | 32.3 | 28 | 16.6 | 12 | 1.1, 0.7 |
| 2M | New, `data_path` | 93.4 | 97 | 2.5 | 26 | 1.7, 2.8 |
| | New | 90.1 | 123 | 33.7 | 14 | 0.9, 0.9 |

The whole gain of reads is concurrency: the node's CPU per document is unchanged. It triples or worse once a few percent of the documents have been
updated. The likely cause, not profiled, is that the fetch phase reuses a decompressed block only for consecutive Lucene documents.

Missed: a first verdict in 20 s for 2M documents, and the default `scrub_period` for 2M updated documents without `data_path`. Following 30,000 updates costs
the node about 50 µs each, against 87 µs to index a new document, far above a goal of 15%; that needs a reader of the segments themselves. So do 20M documents, for which
the heap would be 5 GB. No run had writes during the reads.

A request that gets 429, 502, 503 or 504 is repeated for 5 s with growing delays. After a failed read the view is `UNKNOWN`, and the next read
continues where it stopped.
