# K40: a repaired range finding closes late if its gap table was lost

- IDs: K40
- Status: open, impossible only for findings that are already stored; storing the key IDs with a finding was not tried
- Test: VerdictTest.closesARepairedRangeOfALostTableBesideAnOverdueKey (expected to fail)

Known from model-run upgrades from 6105ff6. It needs the loss of the table and of every backup that has the range's
keys.

**Cause.** A finding stores only its first key, so it closes by position.

**Fix.** None. History A: an overdue key was in the range. History B: it was not, and the range is repaired. A snapshot
dates the key differently on each source agent, so its position does not tell them apart, and P4 forbids closing in A.
The status stays `MISSING`, as documented for any open finding: `UNKNOWN` would hide a known loss after each lost disk.

**Cost.** None.
