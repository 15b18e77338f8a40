# K59: scans of small tables and of TOAST values evict cached pages

- IDs: K59
- Status: open
- Test: ServerSafetyTest.warnsOfToastValuesThatEvictSharedBuffers; ServerSafetyTest.keepsToastValuesOutOfSharedBuffers (expected to fail)

Found by a model-run review of the code.

**Cause.** PostgreSQL gives a query a ring buffer only for a sequential scan of a relation that exceeds a quarter of `shared_buffers`.

**Fix.** None was tried in code. Reading the files instead needs a privilege that exposes the whole data directory, and a decoder of pages. Not reading the values would hide damage. See [postgresql-scrub.md](../postgresql-scrub.md).

**Cost.** None.

**A lead.** With the optional page check, each TOAST page's checksum is verified past `shared_buffers`, so a pass could skip the values. But a query cannot see a value's TOAST pointer without `pageinspect`, so it
would miss a large value that was replaced outside the feed.
