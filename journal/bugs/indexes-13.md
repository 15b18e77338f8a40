# indexes-13: a repeated integer that is indexed as a term is corrupt

- IDs: indexes-13
- Status: fixed
- Test: ServedIndexTest.ignoresRepeatsOfNumber

Found by a model-run test of 73584b5f. `[4, 4]` was `corrupt` in an intact index.

**Cause.** The source ignored only repeats of strings, but an index keeps each term once whatever its type.

**Fix.** Both sides ignore repeats of every scalar type. The source cannot know how a field is indexed, and the index does not keep the count, so neither side could change alone.

**Cost.** A Lucene view with a field other than `string`, `text` or `json` has a new fingerprint, and is built again. On a trimmed log, its keys that the log no longer has are undecidable until they are written again. Other views keep theirs.
