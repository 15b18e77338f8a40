# Following RocksDB from another process

## Problem

The copy's digest must come from what the storage holds, at up to 1M applies/s, with no code in the
writer. Most changes are in the WAL, but ingestion, compaction filters, file deletion and `disableWAL`
are not, and a bit flip is in no log at all.

## Reading changes

| Option | Cost | Result |
|---|---|---|
| Secondary instance and `getUpdatesSince` | 0.25 cores at 30k changes/s in an earlier experiment; catch-up alone reaches 0.27-0.36M changes/s | Rejected: below the peak rate, and it skips a lost WAL silently |
| Parsing the WAL and the MANIFEST | 0.016 cores in the same experiment | Chosen |

The price is owning two small formats. Unknown tags are errors, never skipped, unless RocksDB marks them
as ignorable. Parsing turned out to be under a tenth of the cost of following; the rest is hashing the
JSON (figures in `docs/connectors/rocksdb.md`).

## Hand-over between a scan and the WAL

An ordinary read-only handle replays the WAL itself, which is slow, and its state is incomplete if a
flush deletes a WAL file while it opens. Pointing `wal_dir` at an empty directory gives a handle with
only the flushed state. The connector then replays its own open WAL files from the log number that it
saw before opening. Puts and deletes are idempotent, so the overlap is harmless, and no sequence numbers
need to match. A randomized test with a writer process that is killed repeatedly requires every read to
equal the exact state of its watermark.

The first version read the WAL files again after the scan. On two cores, one of three seeds with recycled
WAL files then failed 20 attempts in a row. An open descriptor protects a file from deletion but not from
being overwritten, so the operations are now copied to memory before the scan starts.

A reader for the SST format was considered and not built. It would give block boundaries directly, but
needs every compression codec and index variant, and could not evaluate Bloom filters, so it could not
say what the store still serves.

## Changes without a WAL entry

The shape of a MANIFEST edit classifies it. Files added while the log number advances are a flush; files
added alone are an ingestion; files deleted alone are `DeleteFilesInRanges`; both together are a
compaction. A filter drop and an ordinary compaction look the same, since both lower the entry count.
The `OPTIONS` file, however, names the filter, so only stores that have one pay for paced rescans.

A lost WAL file and a `disableWAL` write are both a gap in sequence numbers. If the MANIFEST has reached
the end of the gap, the data is in SST files and a scan fixes it. If not, the data exists only in the
writer's memory, and the read fails rather than report a watermark without its data.

An unlogged write that no logged write follows cannot be seen: `UnloggedChangeTest` shows that no data file, WAL
or MANIFEST grows, and that the reader keeps the last logged state. The info log counts such writes, but by default
only every ten minutes. If the watermark is unlogged too, the copy appears to lag. Staying `UNKNOWN` for any writer
that was once seen to skip the WAL was rejected: one bulk load would end the audit, and a new agent would not know.

## Damage

The scrub calls `SstFileReader.verifyChecksum`, so it supports whatever the engine writes. It reaches
about 3 GB per CPU-second, short of the 5 GB aimed for, and cannot pause within a file. A failed file is
remembered with a checksum of its content, so it causes a new scan only if it changes again.

To step over a block without its boundaries, the connector searches for the lowest key to which a seek
succeeds. In the skipped range it lists the keys of each file separately and asks the engine for each.
A test compares the result with point lookups on the writer's handle, and exposed two wrong assumptions:

- Reusing one iterator for the search lost a whole shard: after a failed seek, further seeks into the
  same damaged block sometimes reported success. Each probe now uses a new iterator.
- A handle without a filter policy ignores the stored Bloom filters. It reported older records under a
  damaged block as unreadable, although the writer served them.

## Many flipped bits in one store

`peak-detection.yaml` flips about 60 bits in each `replica-b` store. At `48f99b9`, 126 gaps missed the 60 s limit, the
slowest by a minute. The scrub found each flip on time; the scans that followed were slow. The search for the end of one
damaged block took about 1,300 seeks, each over some 60 files, and each new flip in a file rescanned all its earlier ones.
The search now tries keys of ordinary length first, and only changed ranges are scanned. The two were not timed apart.

One copy host of that scenario, with 124 flips in RocksDB and Lucene; one run each, side by side on a busy machine:

| | Before | After |
|---|---|---|
| Detection: p50 / p99 / max (s) | 18.6 / 88.0 / 90.7 | 22.5 / 46.7 / 50.1 |
| CPU seconds of the copy agent | 268 | 103 |

## What causes a scan, as built

| Event | Effect |
|---|---|
| `DeleteRange`, an ingested file, `DeleteFilesInRanges`, an SST file deleted from disk | The next read scans the shards in that key range. |
| `Merge`, `PutEntity`, `TimedPut` | The key is read back through a handle that replays the WAL, which is slow under load. |
| Flush or compaction, if the `OPTIONS` file names a compaction filter | The shards in that key range are scanned in turn, in about a quarter of one thread's time. |
| A `disableWAL` write | `UNKNOWN` from the next logged write until the next flush, then a scan of all shards. |
| A WAL file that was missed, a lost WAL tail, a restored or re-created directory | The next read scans all shards. |
| An SST block that fails its checksum, or a file that another has replaced | The affected shards are scanned once. Exactly the records that a point lookup cannot return are absent. |
| A WAL record that fails its checksum | All shards are scanned. That batch counts as not applied until the writer flushes it. |

The scrub verifies each live SST file with the engine's checksums, one whole file per step, and the
unflushed WAL files. A file that is entirely in the page cache is verified there. Any other is read with
direct I/O, if the file system supports it. A damaged MANIFEST fails the scrub, and so gives `UNKNOWN`.
