# indexes-12: a flipped bit in the terms hides other documents than those named

- IDs: indexes-12
- Status: fixed
- Test: ServedIndexTest.namesDocumentsBehindTermThatIsOutOfOrder

Found by a model-run test of 73584b5f. After the one named document was rewritten, the view was `CAUGHT_UP` while a search found 0 of 99.

**Cause.** The comparison with the intact segment iterated the terms. A search seeks, and stops at the first greater term.

**Fix.** The comparison also seeks each term of the key and the declared fields, and names the documents of those that it misses.

**Cost.** One seek per term when damage is attributed.
