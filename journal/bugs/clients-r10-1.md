# clients-r10-1: An OpenSearch index is `CAUGHT_UP` although a search of a `copy_to` target misses its documents

- IDs: clients-r10-1
- Severity: A
- Status: fixed
- Test: `TermCheckTest.findsDocumentFromBeforeCopyTo`, `TermCheckTest.acceptsIntactTargetOfCopyTo`
- Cases: `added-copy-to`

Found by a model-run test of 18d487a9. 04327ffc has it too.

- **Trigger:** The mapping gains a `copy_to` into a catch-all field, and not every document is indexed again.
- **What happens:** A search of the catch-all field misses those documents, and the view stays `CAUGHT_UP`. An added multi-field makes them `corrupt`.
- **Promise:** P1; `docs/connectors/opensearch.md`: the index is asked what it holds.
- **Repeats:** 2 of 2. The control, which indexes every document again, passes.
- **Cause (read):** `DocumentParser` probes only the paths of `_source` and their multi-fields. A target of `copy_to` is neither.

**Fix.** A mapped target of a compared field's `copy_to` is probed like a multi-field. Another field's value can satisfy that `exists` query, so the terms of a text or keyword target are checked too.
That check covers all documents after a field's definition has changed, and in the background after a full read.

**Cost.** Each scrub fetches the mapping once more for each replica. In an index with `copy_to`, a changed definition makes the view `UNKNOWN` until all terms are checked, at about eight times the cost of a read.
So does the first scrub after an upgrade from a checkpoint without the mapping's hashes. A target of another type is only checked for any value, and an unmapped one not at all.
