# L23: Damage that makes the last record of a RocksDB WAL file look unwritten is shown as lag until the next flush

- IDs: L23
- Severity: A
- Status: open, partly fixed
- Test: WalEndTest.reportsDamageUntilFlush; expected to fail: WalEndTest.reportsErasedHeaderInRecycledFile

Listed by a model-run review of 04327ffc.

- **Trigger:** Damage reaches the last record of a RocksDB WAL file
- **What happens:** Shown as lag until the next flush
- **Promise:** P2
- **Evidence:** `journal/bugs/K7.md`

**Fix.** A writer completes a record within one call. So if the bytes after the last valid record stay unreadable for 2 s, every shard of the store is `UNKNOWN` (`copy_unreadable`), with the file and offset, until a flush retires
the file or a later record turns the damage into findings. It cannot be `MISSING` by itself, because the lost batch also has the watermark. The reader makes no further call.

**What remains.** The files equal those of an intact store that is one write behind if the file has lost whole records, or if the damage erases the file's number from the header in a recycled file. Under `manual_wal_flush`,
or in a file that is not the newest, a shortened record equals one that is partly in the writer's buffer, or was torn by a crash. All these are still shown as lag. A reader that had read the record before could tell, unless the writer has restarted; that was not tried.
