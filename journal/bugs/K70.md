# K70: findings that share no key with a merged one get its notes

- IDs: K70
- Status: open, narrowed; heirs of a range are still chosen by position
- Test: FindingRuleTest.passesNoNoteToAFindingOutsideTheRange

Found by a model-run test of 295ca776. After a new `hash_seed`, each heir had the notes of all findings.

**Cause.** The 16 nearest findings inherited, whatever their keys.

**Fix.** A single key's notes go to the finding that names it. Findings below the range do not inherit, unless a new snapshot or history may have moved its keys there. The monitors store only the first key of a range, so otherwise every possible heir still inherits: an extra note is better than a lost one.

**Cost.** None.
