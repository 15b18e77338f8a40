# K54: after a loss of all disks and a clock set back, an old log outranks the new one

- IDs: K54
- Status: open, fixed for old disks on a minority
- Test: RecoveryRuleTest.recognizesALogWhoseTermNoRecoveredMonitorKnows

Found by a model-run review. No run sets a clock back.

**Cause.** Only the term, which starts from the wall clock, orders two unrelated logs.

**Fix.** A starting log whose last term exceeds that of the running monitors is replaced, if those intersect every quorum. If old disks return on a majority at once, they still prevail.

**Cost.** None.
