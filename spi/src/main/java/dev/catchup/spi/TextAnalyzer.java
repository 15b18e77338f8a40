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
}
