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

A merged segment is hashed again, and its rows cancel against those of its sources. Times are for a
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

Damage that cannot be attributed marks the whole segment. That names intact documents too, but
`UNKNOWN` would hide other faults in all shards of the index, and no rewrite could be verified.
