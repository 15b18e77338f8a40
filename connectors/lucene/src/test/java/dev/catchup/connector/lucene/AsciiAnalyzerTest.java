package dev.catchup.connector.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.TextAnalyzer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the terms and their positions with those of Lucene's own analyzer. */
final class AsciiAnalyzerTest {
  private final TextAnalyzer analyzer = new StandardAnalyzerProvider().createAnalyzer();

  @Test
  void matchesLuceneForEveryCharacterInEveryContext() {
    List<String> neighbors = List.of("", "a", "Z", "7", "_", "a.", ".a", "1,", ",1");
    for (char character = 0; character < 256; character++) {
      for (String prefix : neighbors) {
        for (String suffix : neighbors) {
          assertTermsMatch(prefix + character + suffix);
        }
      }
    }
  }

  @Test
  void matchesLuceneForRandomPunctuation() {
    String alphabet = "abZ019__.,;:'\"#*- \n";
    Random random = new Random(1);
    for (int index = 0; index < 100_000; index++) {
      assertTermsMatch(
          random
              .ints(index % 1000 == 0 ? 3000 : random.nextInt(12), 0, alphabet.length())
              .mapToObj(offset -> alphabet.substring(offset, offset + 1))
              .collect(joining()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "7", "_"})
  void matchesLuceneAroundTheMaximumTokenLength(String character) {
    for (int length = 240; length < 270; length++) {
      for (String suffix : List.of("", "b", ".b", ".1", ". c")) {
        assertTermsMatch("first " + character.repeat(length) + suffix);
      }
    }
  }

  private void assertTermsMatch(String text) {
    assertThat(listTerms(analyzer, text))
        .as(text)
        .isEqualTo(listTerms(StandardAnalyzerProvider::analyzeText, text));
  }

  private static List<String> listTerms(TextAnalyzer analyzer, String text) {
    List<String> terms = new ArrayList<>();
    analyzer.analyzeText(
        text,
        (term, offset, length, position) ->
            terms.add(position + ":" + new String(term, offset, length, UTF_8)));
    return terms;
  }
}
