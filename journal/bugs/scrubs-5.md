# scrubs-5: the scrub loads a whole cold file into the page cache

- IDs: scrubs-5
- Status: fixed
- Test: PageCacheTest.doesNotContinueReadaheadOfAnotherReader

Found by a model-run test. One pass cached all of an SST file of 48 MiB in the fault case `scrub-triggers-readahead`.

**Cause.** d266b435 read cached pages with a buffered `read`, which continues the readahead of an earlier reader. The scrub then read the newly cached pages too.

**Fix.** `PageCache` copies the pages from a mapping with `MADV_RANDOM`, for RocksDB and Lucene.

**Cost.** One more system call for each range and for each 128 KiB of cached pages.
