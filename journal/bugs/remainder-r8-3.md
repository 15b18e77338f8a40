# remainder-r8-3: An applier that reads current rows is `MISSING` if, for `gap_timeout`, it never finds a row whose key keeps changing

- IDs: remainder-r8-3
- Severity: B
- Status: not a bug
- Test: `LinkedRowTest.keepsOneFindingForLostRowUnderUpdates`

Known by reading; it remains of [verdicts-r8-4](verdicts-r8-4.md). Each read uses the key of an entry that a later update has replaced.

**Why the finding is right.** The watermark claims the row's insert, the source has had the row ever since, and each read for `gap_timeout` found the copy without it under any key.
Its readers lack the row for that time. That is the first of the [exceptions](../../docs/guarantees.md), and the finding closes when the row arrives.
An applier that has dropped the row gives the same observations, so excusing this one would reopen [clients-r7-9](clients-r7-9.md). This is a model-run reading; no case was run.
