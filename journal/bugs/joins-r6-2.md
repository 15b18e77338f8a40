# joins-r6-2: a true finding of a joined view can keep a position that later rows explain

- IDs: joins-r6-2
- Severity: C
- Status: fixed
- Test: `JoinSimulationTest.keepsEveryInvariantForEarlierFailures`, offsets 900775 and 900777

In both seeds the record is damaged, and the source no longer has it, so `MISSING` is right. Its position was the first entry that it lacked when its gap opened. Rows that were
written later yield the stored content by chance, so by the definition it is correct through that position, and lacks a later entry.

- 1000900775: the later rows belong to a deleted document. They add no derived entry, so the judgement is not renewed. The applier skipped nothing, so the checker's rule for 1000507117 does not apply.
- 1000900777: the finding names the entry that was skipped. The record changed and changed back while it was undecidable, and its gap kept the position.

**Fix.** A wrong record whose judgement read rows that it no longer joins is judged again in each round with a new head. Derived entries for a group's former parents would have
cost every write of a healthy view. A gap that is in no finding keeps its position below the history only if no entries were hidden from the rounds.
`JoinChecker.isSkipExplainedByLaterRows` is removed, and offset 507117 passes without it.

**Cost.** At most 256 judgements per round while such records differ; in a larger loss, the others keep the entry that they first lacked. An unconfirmed gap loses its cause at a hole in the history.
