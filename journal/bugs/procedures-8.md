# procedures-8: a table that is added through another publication ends the other tables' history

- IDs: procedures-8
- Status: open, the reader keeps its slot now, but resumes only under the same publication
- Test: the fault case `added-table-new-publication`

Found by a model-run test of the fix of procedures-5. A copy that was behind became `history_unavailable` until it caught up.

**Cause.** A reader resumes only under the publication of its resume token, since another may have omitted changes after that position.

**Fix.** None yet. The reader could follow the former publication to the head, and change over there.
