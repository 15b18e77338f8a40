# indexes-14: text that Lucene 9.0 has indexed can be corrupt

- IDs: indexes-14
- Status: open, the two tokenizers were compared, and no normalization of terms reconciles them
- Test: OlderVersionTest.readsEmojiThatLucene90SplitsFromItsSkinTone, fault case lucene-old-analyzer

Found by a model-run test of 73584b5f. An intact text with an emoji and a skin tone was `corrupt`.

**Cause.** The source agent tokenizes as Lucene 10.6 does, and 9.0 has older word boundaries. The control passes with 9.12.

**Fix.** None. A comparison of both tokenizers over all code points below U+32000 found 8,746 that differ, in 101 ranges, besides the rule for skin tones. A different split also shifts every later position, so the postings cannot be converted. A fix needs the tokenizer of 9.0 beside the present one, and a second hash for such a version, since a merge mixes the documents of several releases. A `TextAnalyzer.Provider` with the old tokenizer serves an index that only 9.0 writes.

**Cost.** None.
