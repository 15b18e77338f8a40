# K62: a paused copy agent keeps deleted store files open

- IDs: K62
- Status: open, fixed for a throttled RocksDB reader
- Test: RecoveryTest.releasesDeletedWalFilesWhileIdle

Found by a model-run review of the code. Up to 256 deleted WAL files kept their disk space.

**Cause.** The reader opens each new WAL file, so that a flush does not force a scan, also while it does not read.

**Fix.** A throttled RocksDB reader closes its logs once it holds more than four deleted files. A scan needs its files, a Lucene reader keeps one commit, and a stopped process can close nothing.

**Cost.** A scan after such a pause, unless the writer has `WAL_ttl_seconds`.
