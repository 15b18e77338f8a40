# L5: Without a watermark, damage to a joined record whose history is trimmed is only `record_overdue`

- IDs: L5
- Severity: C
- Status: impossible to fix; the answer is `UNKNOWN`
- Test: DroppedRecordTest.cannotTellAStalledStreamFromDamageToAChangedRecord; expected to fail: DroppedRecordTest.confirmsDamageToAChangedRecord

Listed by a model-run review of 04327ffc. The rule replaced a false `MISSING` (simulation seed 1000715217).

**Proof.** A record has the value V, and the copy is verified. History A: the source changed it to X and back to V, the history dropped both entries, and a stream that had stalled before them applies the first and stalls again.
History B: the source changed it to Y and back, the applier coalesced the two, and somebody writes X by hand. The tables, the history and the copy's one write are equal; the test runs both, and gets equal results.
P2 forbids `MISSING` in A. The key is named as `record_overdue`, and the status is never healthy.

**What could tell them apart.** The dropped entries of every joined table. PostgreSQL no longer has them. A binlog or a topic may, but a cell can combine rows of any ages, so the join would have to be derived again
from the start of each log; the [search](../replay-search.md) reads a few hundred MiB within `gap_timeout`. A watermark makes the record a finding.
