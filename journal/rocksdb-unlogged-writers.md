# Writers without a WAL

## Problem

Kafka Streams writes with `disableWAL` and commits its offsets without a flush. With those offsets as the watermark,
every unflushed record was `absent`. No option file records `disableWAL`, because it belongs to each write.

## Options

| Option | Result |
|---|---|
| Believe a watermark only after a later logged write or flush | Never wrong, but a skipped last write of an idle store is never found |
| Read the write counters of the info log | Not built: they are written every ten minutes, and the log may be off |
| Believe it while the newest write in the files is a logged one | Reported the writes of a writer that had just stopped logging as missing |
| The same, but cap the watermark at the newest position that the copy holds | Failed: rows without a stored position kept it at -1, and their late keys were not named |
| Evaluate at the full watermark, but confirm a gap only below the highest stored position, or once a later write is logged | Chosen. Any other skip in an idle store is `record_overdue`, unless `uses_wal` is set |

A flush switches the WAL file only if it is not empty, so a log number above that of the OPTIONS file shows logged
writes even when no WAL has a record.

One flush does not cover every earlier write: its memtable may have been sealed before them. `max_write_buffer_number`
flushes do. An idle writer never flushes that often, so the copy claims nothing meanwhile and is judged by its contents;
withholding the verdict instead left it `UNKNOWN` after it had flushed every record.
