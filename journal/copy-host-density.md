# One copy host at real density

## Problem

A Ledgerfield copy host has 67M records and takes 1M applies/s. The goal for its agent is 2 cores and 48 bytes per
record. The copy benchmark had run only at 10M records, with a heap limit that the product does not ship. The first run
at 67M without it took 161 bytes per record and 4.7 µs per apply, and 78% of its reports were failures. Current figures
are in `docs/performance.md`.

All runs had six vCPUs for the agent, the writer and the source agent, on a machine with a load average of 30 to 160.
Parsing and hashing a document took 1.6 µs there, against 1.0 µs in the `projection` benchmark on another day.

## Memory

10M records, 300,000 uniform applies/s for 10 s, no heap limit; three alternating runs. Each row includes those above it.
The machine's load changed the CPU time more than any of these changes did.

| | Bytes per record | CPU per apply (µs) |
|---|---|---|
| Before | 397, 416, 441 | 3.3, 3.0, 3.4 |
| One buffer for WAL records above 32 KiB, whose copying was 13% of the first run at 67M | 389, 399, 341 | 2.6, 3.6, 3.1 |
| G1's expansion limited | 101, 105, 98 | 2.5, 3.4, 3.1 |
| A fixed mmap threshold (about 13 bytes) and smaller growth steps (4) | 84, 85, 84 | 2.4, 3.1, 3.1 |

**The heap.** With 0.8 GB in use, G1 had committed 32 GB and touched 7 GB; page faults were 19% of the agent's CPU time.
G1 expands the heap when pauses exceed a share of the time, and lowers that share to 1% while the heap is far below its
maximum. With `MaxNewSize` the expansion shortens no pause, so it repeats, and each time the young generation moves to
fresh regions. The launcher now sets that share as high as G1 allows, and makes each expansion one region of 4 MiB. The
heap still creeps up with its maximum: to 560 MB at the default of 32 GB, which gave 52 to 53 bytes per record at 67M.
`-Xmx4g` gives 46 to 48, and raises the collector's share of the CPU time from 2.3% to 5.8%. It is not the default,
because a Lucene store needs heap in proportion to its documents.

**Outgrown tables.** glibc raises its mmap threshold after each large `free`, so a growing table passed through the
arena of its store's thread and left up to 64 MiB there. The launcher now fixes the threshold.

**Layouts with fields in the key.** `d/{shard}/{key}` already used one slot per record. Any other layout can hold two rows
for a record, and so had a second table from row to record. RocksDB's storage key contains the record's key, so the record's
slot now has a tag for its only row. Several rows move to the second table, and the XOR of their tags names the last
one, which moves back. With `--multi-row-layout`, three alternating runs each:

| | Bytes per record at 10M, of which about 44 are the JVM | First scan (CPU-s) |
|---|---|---|
| Two tables | 143, 142, 145 | 91, 81, 100 |
| A tag in the record's slot | 99, 100, 101 | 70, 66, 70 |

**Smaller growth steps.** A table grew by 1.25, so a record took 38 to 47 bytes, depending on the shard's size. A large one
now grows by the square root of that, for 38 to 42. At 10M records that gave 83, 85 and 84 bytes instead of 88, 88 and 89.
It changes nothing at 67M, and the first scan rose from 64, 57 and 66 CPU-s to 69, 66 and 73. The profile of that cost
showed 14% in copy-on-write faults: a probe read each new page before writing it. Writing the pages first brought
the scan from 74, 68 and 71 CPU-s to 52, 53 and 54.

## CPU

The goal is missed. The profile at 67M records and 400,000 uniform applies/s:

| Share | Work |
|---|---|
| 43% | Parsing the document with Jackson, into reusable nodes |
| 12% | Hashing it |
| 10% | The scrub, at about 2 GB per CPU-second of LZ4 blocks in the page cache |
| 11% | Reading the WAL, routing and hashing keys |
| 8% | The index and its digests |
| 6% | Garbage collection |

The roofline of 1.1 cores leaves no room for a general JSON parser. The [lexer](hot-paths.md) that was built and removed
gave 1.06 and 0.83 cores at 600,000 applies/s and 48 bytes per record without a heap limit (one run of `7dd273b`). That
extrapolates to under 1.8 cores, so it is the one known way to meet the goal on this machine.

When the source agent was starved of CPU, each failed round started a new session, which scanned the whole index for
positions above the watermark: 10% of the first run. The index now keeps an upper bound of its positions, and skips that
scan if the watermark has reached it. This was not measured alone.

With 10M records of 1 KB and 150,000 applies/s, one run of `3f38ecf` took 0.77 / 0.79 cores (uniform / Zipf), which
extrapolates to 4 to 5 at 1M applies/s.

## 1M applies per second

The first run on 14 vCPUs stayed under 800,000 applies/s. The writer then got five flush threads instead of two, and its
stores moved to memory; the two were not tried apart. That run also showed 55 bytes per record. A hot shard's undo log was a `long[]`
of 2 MiB, which with its header is humongous and takes a 4 MiB region, and a long round doubles it.

33 shards of 200,000 records at 550,000 uniform applies/s, on five saturated vCPUs; three alternating runs. Each row includes
those above it.

| | Resident (MB) | Cores |
|---|---|---|
| `9774530` | 807, 873, 726 | 1.14, 1.21, 1.38 |
| [Faster projection, and a lower bound for the young generation](hot-paths.md#a-second-pass-over-the-source-agent) | 812, 795, 671 | 1.31, 0.90, 0.97 |
| The undo log off the heap, shrunk after each shorter round | 661, 661, 649 | 0.94, 1.08, 1.09 |
| `TrimNativeHeapInterval`; a trim took up to 84 ms on its own thread | 600, 611, 613 | 1.08, 0.96, 0.98 |

Earlier series showed no gain from trimming, because the launcher's option overrode the one that should have disabled it.

At 67M records and 1M applies/s, `9774530` with the same writer alternated with the [runs in the manual](first-release-figures.md#one-copy-host):

| `9774530` | Uniform keys | Zipf keys |
|---|---|---|
| Cores | 2.41, 2.24, 2.88 | 2.29, 2.16, 2.64 |
| Bytes per record | 54.7, 52.9, 57.3 | 54.7, 53.0, 57.6 |
| Reports that failed as `source_agent_behind`; now none | 72%, 0, 42% | 0, 0, 79% |

Memory fell by 6 to 10 bytes per record. **These runs show no gain in CPU time:** the later commit was better in the first pair and
worse in the other two. The host's contention varied, and a failed round is cheaper than a judged one. In `index`, 66M uniform keys fell
from 54-58% of the roofline to 52-53%, probably through the off-heap undo log; Zipf keys did not change.

## Lucene merges

A merged segment is hashed in the read that first sees it, and only its text was hashed in parallel. Keys, shards and
positions are now read meanwhile. `catchup testbed bench lucene --records-per-shard 1000000`, alternately:

| Read of a merge of 1M documents | Time (s) |
|---|---|
| Before | 1.42, 1.48, 1.46 |
| Keys read beside the fields | 1.20, 1.07, 1.04 |
| Also a table of posting hashes per frequent term; within the noise, and dropped | 1.25, 1.09, 0.87 |

The stall remains, and needs idle cores to be this short. Its profile: 45% postings, 20% keys and doc values, 14% the join
with the merged segments' rows. Two ways to remove it were not built. Both report on a commit that has not been read:
answering from the previous commit while the merge is hashed, and taking a row's hash from the row with the same key and
position before the merge. A record that was damaged just before the merge would be healthy in a fresh verdict.

## What failed, and wrong guesses

- **The first scan was blamed for the heap.** It left 490 MB at 1.6M records; three seconds of load made that 11 GB.
- **`G1PeriodicGCInterval` and the heap free ratios** were not tried: the periodic cycle starts only after an interval
  without any collection, and the ratios apply only to such a cycle or a full collection.
- **`TrimNativeHeapInterval`** alone left 300 MB in the arenas at 67M records. It was added later, beside the mmap threshold.
- **Reaching 1M applies/s on six vCPUs.** The writer and its flushes take over 3 µs per apply, even with unsorted memtables
  and compactions at the lowest priority. Memtables of 16 MiB did not help. From 500,000 applies/s the source agent fell
  behind, and the verdicts were `UNKNOWN`.
