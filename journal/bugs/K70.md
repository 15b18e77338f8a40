# K70: findings that share no key with a merged one get its notes

- IDs: K70
- Status: open, narrowed; the heirs of a range whose keys no table holds are still chosen by position
- Test: FindingRuleTest.passesNoNoteToAFindingOutsideTheRange, FindingPlannerTest.passesNoNoteToAnotherKeyInsideTheRange

Found by a model-run test of 295ca776. After a new `hash_seed`, each heir had the notes of all findings.

**Cause.** The 16 nearest findings inherited, whatever their keys.

**Fix.** A single key's notes go to the finding that names it. Findings below the range do not inherit, unless a new snapshot or history may have moved its keys there. The monitors store only the first key of a range, so otherwise every possible heir still inherits: an extra note is better than a lost one.

**What remains.** A range merges only if its keys are unknown: it stems from 6105ff6, the `hash_seed` has changed, or the table
and its backups are lost. The ranges {10, 11, 14} and {10, 12, 14} are then stored alike. If all four keys are wrong afterwards, no rule
finds the heirs in both cases, so existing findings have no fix. New ones would need the names of up to a million keys in the Raft log.
Marking the findings that were open beside the range was designed, but not built: it does not cover that example, and a wrong mark
would withhold a note.

**Cost.** None.
