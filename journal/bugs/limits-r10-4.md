# limits-r10-4: With `data_path`, an OpenSearch index is `CAUGHT_UP` although a `copy_to` target that was mapped later misses a document

- IDs: limits-r10-4
- Severity: A
- Status: open
- Test: the case
- Cases: `late-mapped-copy-target`

Found by a model-run test of 3d0958bf, in two of two runs; 04327ffc has it too. It is another trigger of [clients-r10-1](clients-r10-1.md), and breaks P1.

Under `dynamic: false`, `title` has a `copy_to` to an unmapped field. That field is then mapped, and all but one of 2,000 documents are indexed again. A search misses the one, and the view is still `CAUGHT_UP` after 70 s.
The control, without `data_path`, is `MISSING` after 35 s. By the code, the term check's sample or its one pass may find the document later.

**Cause (read).** `ReplicaScrub.compareMapping` notices only definitions that have changed or gone. A new target adds a hash, and outdates none.
