package dev.catchup.spi;

/** Splits text into the terms that a search index holds for it. Confined to one thread. */
public interface TextAnalyzer {
  /** Receives the terms of a text; must not retain the buffer. */
  interface TermConsumer {
    void acceptTerm(byte[] utf8Term, int offset, int length, int termPosition);
  }

  /** Supplies analyzers; discovered with {@link java.util.ServiceLoader}. */
  interface Provider {
    /** Returns the value of {@code analyzer} that selects this provider in a projection. */
    String getName();

    TextAnalyzer createAnalyzer();
  }

  void analyzeText(String text, TermConsumer consumer);

  /**
   * Returns whether the terms of every text are those of its words, each analyzed alone, at
   * consecutive positions from 0. A word starts after a space or a line feed, with a printable
   * ASCII character or a letter of the Unicode category Lu, Ll or Lo, and extends to the next word.
   * The terms of recent words are then cached, which is faster (journal/lucene-cost.md).
   *
   * <p>The default is false, because stop words, synonyms, shingles and keyword analyzers would get
   * wrong hashes.
   */
  default boolean analyzesWordsIndependently() {
    return false;
  }

  /**
   * Returns whether a word of up to 32 ASCII letters and digits is always one term, the word in
   * lower case. If {@link #analyzesWordsIndependently}, such words then bypass the analyzer and the
   * cache (journal/lucene-cost.md). The default is false, because it is wrong for stemmers.
   */
  default boolean lowerCasesAsciiWords() {
    return false;
  }
}
