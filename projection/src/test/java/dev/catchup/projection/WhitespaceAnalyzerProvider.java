package dev.catchup.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.TextAnalyzer;
import java.util.Locale;

/** Splits lower-cased text at spaces. */
public final class WhitespaceAnalyzerProvider implements TextAnalyzer.Provider {
  @Override
  public String getName() {
    return "whitespace";
  }

  @Override
  public TextAnalyzer createAnalyzer() {
    return (text, consumer) -> {
      int position = 0;
      for (String word : text.toLowerCase(Locale.ROOT).split(" +", 0)) {
        byte[] term = word.getBytes(UTF_8);
        consumer.acceptTerm(term, 0, term.length, position++);
      }
    };
  }
}
