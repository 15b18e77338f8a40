package dev.catchup.connector.lucene;

import dev.catchup.spi.TextAnalyzer;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Supplies the analyzer {@code standard}: Lucene's {@link StandardAnalyzer}, no stop words. */
public final class StandardAnalyzerProvider implements TextAnalyzer.Provider, TextAnalyzer {
  /** Thread-safe: it reuses one token stream per thread. */
  private static final Analyzer ANALYZER = new StandardAnalyzer();

  @Override
  public String getName() {
    return "standard";
  }

  @Override
  public TextAnalyzer createAnalyzer() {
    return this;
  }

  @Override
  public boolean analyzesWordsIndependently() {
    return true;
  }

  @Override
  public boolean lowerCasesAsciiWords() {
    return true;
  }

  @Override
  public void analyzeText(String text, TermConsumer consumer) {
    try (TokenStream tokens = ANALYZER.tokenStream("", text)) {
      TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
      tokens.reset();
      int termPosition = -1;
      while (tokens.incrementToken()) {
        termPosition += increment.getPositionIncrement();
        BytesRef bytes = term.getBytesRef();
        consumer.acceptTerm(bytes.bytes, bytes.offset, bytes.length, termPosition);
      }
      tokens.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
