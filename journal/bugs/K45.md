# K45: the scan of a large shard delays its finding, and ages the verdicts of the store

- IDs: K45, K92
- Status: open, the scrub makes up for a scan of up to 44 s, and the other shards of RocksDB and PostgreSQL are audited during it; the whole shard is still scanned
- Test: ScrubTest.rereadsOnlyTheEntriesNearADamagedBlock; BackgroundScanTest and SlowTableScanTest for the other shards

Found by a model-run review, from the runs in `journal/true-density.md`. The scrub needs up to 44 s to reach a flipped bit, and the scan of the RocksDB shard then 5.5 s per 2M records (K45). During that scan, a Lucene merge or a PostgreSQL rescan, the store's other shards become `UNKNOWN` (`evidence_expired`), which is true but delays their findings too (K92).

**Cause.** The agent's index cannot list the keys of an unreadable block, so the whole shard is read again, on the store's only thread. The scrub's schedule assumed that this takes no time.

**Fix.** The reader estimates the scan from the largest shard's record count and the host's cores. The scrub shortens its pause by the excess over 8 s (`ScrubScheduleTest.shortensPauseByExcessOfRescan`). By calculation that keeps 60 s up to 16M records on four free cores; it was not run at that size.

That fix was inactive for a copy with a `watermark_source`, whose wrapper did not forward the estimate. No wrapper exists now: the agent looks up each capability on the connector's own reader (`CopyFeedTest.offersEveryCapabilityOfAReaderWithAnExternalWatermark`, `journal/batch-spi.md`).

A RocksDB scan of some of a store's shards now runs on a thread of its own. Each read takes 32,768 of its entries, and marks those shards as outdated, so the
others have their rounds. Their WAL is buffered and replayed at the end. If a shard becomes stale again during its scan, the next one blocks as before: a writer
without a WAL that flushes more often than a scan lasts would otherwise never get a verdict.

A PostgreSQL copy scanned a table in slices only if a pattern had listed it, and every verification, as after `VACUUM FULL`, held the read until its end.
Now each rescan runs in slices of 0.5 s. A verification holds the read for 3 s, so that a short one causes no `UNKNOWN`, and then takes 1 s of each read.
Only that table is `UNKNOWN` meanwhile. Its scan takes longer, by the time between the reads.

**What remains.** Larger shards and hosts whose cores are busy. K92 remains for Lucene and RocksDB's paced scans. Reading a damaged block's keys without checksums was rejected, because a flipped key would leave a lost row verified.

**Cost.** A store with a shard above about 3M records, or 700,000 on one core, is scrubbed more often, within `scrub_max_rate`.
