# gap-r6-1: a hot key that is half applied at every read for over 10 s keeps its gap's age, so a stall after that is `MISSING` early

- IDs: gap-r6-1
- Severity: B
- Status: open, partly fixed: fixed for half-applied reads that span up to 10 s; impossible to fix from 15 s on
- Test: HalfAppliedKeyTest; expected to fail: IndistinguishableHistoriesTest.restartsTheAgeOfAKeyThatIsCorrectOnlyBetweenReads

Found by the simulation, in one seed of 100,000 (80093222 at 6106ceb5). A key of two rows is written ten times a second. The reads of 3.4 s all find it half applied,
and it is correct between them. Its worker then stalls for 57 s in the middle of a write. The finding opened after 42 s of that stall instead of 45 s.
The record is incorrect all that time.

**Cause.** Only a read shows that a key has moved forward. New content that no version explains keeps the age, or an applier that corrupts every write would never get a finding.

**Fix.** If such content follows another entry of its key within the first 10 s of a gap (2/9 of `gap_timeout`), the timeout counts from that read. A later change ends this delay.

**Cost.** A key that is corrupted twice within 10 s, and then rests, is confirmed up to 10 s later. One that is corrupted at every write still takes 45 s.
The proposed rule, to wait up to 10 s after any change, would have made that 55 s.

**Proof for the rest.** The reads of 20 s each find other unexplained content, under rising positions, and the last of them stays. History A: those were half-applied writes, with correct
versions between them, so no finding may open before second 65. History B: the applier corrupted every write, so P2 demands one by second 60. The reads are equal. A store that
exposes only commits or refreshes shows nothing between them. `UNKNOWN` would hide B for as long as the key is written. For spans of 10 to 15 s, a finding that suits both
would leave less than 5 s for the reads, a failover and the commit.
