# indexes-14: text that Lucene 9.0 has indexed can be corrupt

- IDs: indexes-14
- Status: open, no fix tried
- Test: fault case lucene-old-analyzer

Found by a model-run test of 73584b5f. An intact text with an emoji and a skin tone was `corrupt`.

**Cause.** The source agent tokenizes as Lucene 10.6 does, and 9.0 has older word boundaries. The control passes with 9.12.

**Fix.** None. The source cannot know which version wrote a document, and a merge mixes them, so no single hash fits. A `TextAnalyzer.Provider` with the old tokenizer serves an index that only 9.0 writes.

**Cost.** None.
