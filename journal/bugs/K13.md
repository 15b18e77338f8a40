# K13: after a machine's suspension, old evidence looks fresh

- IDs: K13
- Status: fixed
- Test: EvidenceClockTest.addsEachSuspensionToTheAgeOfEarlierEvidenceOnly

Found by a model-run check of 7bd247f. Verdicts understated their age by 15 to 21 s.

**Cause.** Ages came from the monotonic clock alone, which stops during a suspension.

**Fix.** In monitors and agents, any excess in the wall clock's advance is added to the age of earlier evidence. Gap timeouts still use the monotonic clock, so a clock step opens no finding.

**Cost.** A forward step delays answers ([clock-1](clock-1.md)), and adds to the ages of failures that began before it. A suspension that stops both clocks counts only once the wall clock is corrected.
