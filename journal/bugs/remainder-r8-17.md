# remainder-r8-17: After a cutover that changes no setting, `repair` reverts the application's writes to the copy if the application is idle for 3 s

- IDs: remainder-r8-17
- Severity: A
- Status: impossible to fix while the application adds no difference; fixed otherwise
- Test: `GrowthCheckTest`
- Cases: none

Known by a model-run reading; it remained of [connectors-r8-7](connectors-r8-7.md). The case `repair-after-cutover` then showed it: with 20 inserts a second
into the subscriber, `repair --apply` deleted the 23 rows that had findings.

**Cause.** A write of the application and damage by hand are the same transaction. Both servers accept writes, and the subscription runs.

**Fix.** An application keeps writing, and damage does not. Before it writes rows, `repair` requires that the view-shard's findings have not grown for 3 s since its start.
That needs nothing of the store, so it covers MySQL and tables without a key.

| Option | Why not |
|---|---|
| Wait until the findings rest for 3 s | At one write a second, a minute nearly always has such a pause |
| Stop the run at the first key that another client has written | A second `repair`, or an insert and a delete between two reads, looks the same |
| The copy's statistics counters | They arrive up to 10 s late, and include the applier's writes |

**Cost.** 3 s for each run. A run that begins while a large loss is still being named is refused, and must be repeated.

**What remains.** With an idle application, or one that only rewrites keys which already differ, the observations are those of the case's control, where a repair is right.
