# clients-r10-1: An OpenSearch index is `CAUGHT_UP` although a search of a `copy_to` target misses its documents

- IDs: clients-r10-1
- Severity: A
- Status: open
- Test: none
- Cases: `added-copy-to`

Found by a model-run test of 18d487a9. 04327ffc has it too.

- **Trigger:** The mapping gains a `copy_to` into a catch-all field, and not every document is indexed again.
- **What happens:** A search of the catch-all field misses those documents, and the view stays `CAUGHT_UP`. An added multi-field makes them `corrupt`.
- **Promise:** P1; `docs/connectors/opensearch.md`: the index is asked what it holds.
- **Repeats:** 2 of 2. The control, which indexes every document again, passes.
- **Cause (read):** `DocumentParser` probes only the paths of `_source` and their multi-fields. A target of `copy_to` is neither.
