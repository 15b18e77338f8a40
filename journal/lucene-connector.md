# Following a Lucene index

## Problem

An outside reader sees commits, and a deleted document is only a cleared bit. The agent needs the key
and the hash of each row that disappears, and the documents that a flipped bit damaged. Current
figures are in `docs/connectors/lucene.md`.

## Removed rows

- Rederive a row when it is deleted: no memory, but postings cannot be read by document, and the old
  segment is gone after a restart. Not built.
- **Chosen:** a table per segment with key ID, row hash, position and shard. It includes deleted
  documents, so a restored backup that revives them is a difference of two bit sets. It costs about
  28 bytes per document, which with the key index exceeds the agent's goal of 48 bytes per record.
  Moving the tables to mapped files is the next step; connectors have no data directory yet.

`DirectoryReader.openIfChanged` is not used. It compares version counters, which a restored and
diverged index repeats, and one damaged segment fails the whole open. Each read parses the latest
commit and compares random segment and segment-commit IDs. All files are opened before any is hashed,
because hashing a large segment outlasts the commit's files.

## Merges

This is the first design; `lucene-cost.md` has the present one. A merged segment is hashed again, and its rows cancel against those of its sources. Times are for a
merge of 1M documents, one run each on a shared machine, so they show direction only.

| Variant | Time | CPU |
|---|---|---|
| Text hashed in ranges of 250,000 documents, hash join | 1.50 s | 2.5 s |
| Ranges of 64,000 (with a profiler attached); rejected | 1.21 s | 3.9 s |
| Ranges of 250,000; the join first tries the successor of its last match | 1.17 s | 2.2 s |

The guess was that postings dominate the elapsed time. In the profile of the second variant, the join
had more samples on the calling thread than its share of the postings (about 200 and 177), which led
to the third. Hashing a segment before it is committed was not built: the writer may still be writing
or packing its files. Merges of many millions of documents therefore still delay a read.

## Naming the documents of a flipped bit

- Rederive the segment and compare with the table: misses stored fields, since text comes from postings.
- Keep a hash of each document's stored fields: 4 to 8 more bytes per document, every stored field is
  decompressed at every merge, and an agent that starts on damaged data has nothing to compare with.
- **Chosen:** CRC32 is linear, so the difference of two checksums identifies a single flipped bit.
  The segment is opened twice, once through an input that inverts the bit, and the documents that
  read differently are marked. Intact segments pay only for checksums.

Damage to several bits matches some single bit with probability file size / 512 MiB. Checksums per
64 KiB block, 4 bytes each, reduce that to 2^-13; without them the search stops at 16 MiB.

## Several bits, and damage without a document

At first, damage that could not be attributed marked the whole segment, so that `UNKNOWN` would not hide
other faults. That named correct records, and it was common: only one bit per file could be located. In an
ordinary run of `bit-flips.yaml`, both hosts reported a whole segment (4,130 and 3,999 documents) for two or
three flips. The run passed, because the checker accepted any finding in a store after a flip unless it named
one known gap; it no longer does so for Lucene. It failed only when a marked record was flipped later. A race with the scrub, the first guess,
was not needed to explain it.

| Option | Result |
|---|---|
| Locate one bit in each changed block | **Chosen** as the first step. Exact for any structure, but not for two bits in a block or a file never seen intact |
| Search for pairs of bits, or keep smaller blocks | Not built: three bits need 2^38 steps, and neither helps without the intact file |
| Take the last damaged state as the next baseline | Not built: fails for two flips between two scrubs |
| Analyze the stored values and compare them with the postings | **Chosen** as the second step. It needs no earlier state, handles any number of bits, and costs nothing for intact segments |

The second step is complete only if every other structure matches its own checksum, which Lucene keeps also
inside a compound file. It gives up if most documents disagree or some lack a stored value, since the writer
then does not store what it indexes. It also confirms a bit that only the footer's CRC32 has located; a test
builds damage to one document that has the syndrome of a bit in another.

What remains makes the shards of the segment's live documents `UNKNOWN`. That is reported per shard and not as a
failed read, so the reader keeps its checksums, and it follows from the files, so it survives restarts. A reader
without a checkpoint first reads all files with direct I/O, or it would forget damage that is only on disk.
That case has no test, because it needs a disk that differs from its page cache.

## Damaged files as built

| Damage | Result |
|---|---|
| Flipped bits that can be located | The documents whose row or stored fields differ, or became unreadable, are `corrupt` |
| Any other damage that is confined to the stored fields | The documents that are unreadable, or whose stored key or declared fields contradict the index, are `corrupt` |
| Damage that changes no document (norms, unaudited postings), or that neither row above covers | `UNKNOWN` (`copy_unreadable`) for each shard with a live document in the segment, until the file is restored or those documents are rewritten |
| A segment that cannot be decoded, a missing or truncated file, a damaged `segments_N` or `.si` | `UNKNOWN` for all shards of the index |

A bit is located if it is the only one in its 64 KiB block, by checksums of the intact file, which
checkpoints keep. If the agent never saw the file intact, it locates one bit in a file of up to 16 MiB,
provided that the stored values of the corrected segment agree with its index.
