# limits-r10-2: An OpenSearch index is `CAUGHT_UP` although a search of a multi-field of a `copy_to` target misses its documents

- IDs: limits-r10-2
- Severity: A
- Status: open
- Test: the case
- Cases: `multi-field-of-copy-target`

Found by a model-run test of 3d0958bf, in two of two runs; 04327ffc has it too. It is another trigger of [clients-r10-1](clients-r10-1.md), and breaks P1 and `docs/connectors/opensearch.md` on multi-fields.

The catch-all field `all_text` gains the multi-field `all_text.english`, and all but one of 2,000 documents are indexed again. A search of that field misses the one, and the view is still `CAUGHT_UP` after 70 s.
The control indexes every document again.

**Cause (read).** `Mapping.listDerivedFields` gives a field's own multi-fields and its targets, but not the targets' multi-fields.
