package dev.catchup.connector.lucene;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.RowHasher;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the word-by-word hash of a JSON text with Lucene's analysis of the whole text. */
class WordCacheTest {
  private static final int TEXT_COUNT = Integer.getInteger("catchup.textCount", 8_000);
  private static final String ASCII = "aAbZ019 .,:;'\"_-@#*\t\r\n   ";

  /** One or more code points of each word break class and token type, and unpaired surrogates. */
  private static final int[] UNICODE = {
    ' ', ' ', ' ', '\n', '\r', 'a', 'Z', '1', '.', '\'', '"', '_', '#', '*', 0x85, 0xA0, 0xA9, 0xAD,
    0xB7, 0x130, 0x301, 0x3A3, 0x416, 0x5D0, 0x5F3, 0x660, 0x903, 0xE01, 0xE31, 0x1100, 0x200B,
    0x200C, 0x200D, 0x2019, 0x2028, 0x202F, 0x20E3, 0x2764, 0x3000, 0x3042, 0x30A2, 0x4E2D, 0xAC00,
    0xD83D, 0xDE00, 0xFE0E, 0xFE0F, 0xFF9E, 0x10400, 0x1F1E9, 0x1F1EA, 0x1F3F4, 0x1F3FB, 0x1F468,
    0x20000, 0xE0067, 0xE007F
  };

  @Test
  void equalsLuceneOnAsciiText() {
    assertEqualHashes(random -> String.valueOf(ASCII.charAt(random.nextInt(ASCII.length()))));
  }

  @Test
  void equalsLuceneOnManyAsciiWordsOfEachLength() {
    assertEqualHashes(
        random ->
            ("aZ9".repeat(14).substring(random.nextInt(42)) + " ").repeat(random.nextInt(10))
                + random.nextInt()
                + ASCII.charAt(random.nextInt(ASCII.length())));
  }

  @Test
  void equalsLuceneOnEachWordBreakClass() {
    assertEqualHashes(WordCacheTest::sampleUnicode);
  }

  @Test
  void equalsLuceneOnArbitraryCodePoints() {
    assertEqualHashes(
        random -> random.nextInt(3) == 0 ? " " : Character.toString(random.nextInt(0x20000)));
  }

  /** Lucene splits a token at 255 characters, which is also the size of its input buffer. */
  @Test
  void equalsLuceneOnLongTokens() {
    int[] repeatCounts = {120, 248, 503};
    assertEqualHashes(
        random ->
            random.nextInt(12) > 0
                ? sampleUnicode(random)
                : sampleUnicode(random)
                    .repeat(repeatCounts[random.nextInt(3)] + random.nextInt(12)));
  }

  /** A Thai vowel sign is a term by itself, unless it attaches to the preceding character. */
  @Test
  void equalsLuceneOnEveryCharacterAfterSpace() {
    RowHasher hasher = createHasher("body", 1);
    for (int character = 0; character <= Character.MAX_VALUE; character++) {
      String word = Character.toString(character);
      assertEqualHash(hasher, "a " + word + "\u0e31 " + word + "b", "a\n" + word);
    }
  }

  private static String sampleUnicode(Random random) {
    return Character.toString(UNICODE[random.nextInt(UNICODE.length)]);
  }

  /** Threads with other seeds and field names share the cache, and evict each other's words. */
  private static void assertEqualHashes(Function<Random, String> fragments) {
    IntStream.range(0, 4).parallel().forEach(thread -> assertEqualHashes(fragments, thread));
  }

  private static void assertEqualHashes(Function<Random, String> fragments, int thread) {
    RowHasher hasher = createHasher("field" + thread % 2, thread / 2);
    Random random = new Random(thread);
    for (int i = 0; i < TEXT_COUNT / 4; i++) {
      assertEqualHash(hasher, createText(random, fragments), createText(random, fragments));
    }
  }

  private static RowHasher createHasher(String fieldName, long seed) {
    FieldDeclaration field = new FieldDeclaration(fieldName, FieldType.TEXT);
    return Hashers.createRowHasher(new Projection(null, null, List.of(field)), seed);
  }

  private static void assertEqualHash(RowHasher hasher, String first, String second) {
    String name = hasher.getFields().getFirst().name();
    String json = "{\"%s\": [\"%s\", \"%s\"]}".formatted(name, escape(first), escape(second));
    RowHasher.JsonRow row =
        hasher
            .createJsonRowHasher("", new BitSet())
            .hashRow(json.getBytes(US_ASCII), 0, json.length());
    assertThat(row.hash()).as(json).isEqualTo(hashWithLucene(hasher, first, second));
  }

  private static long hashWithLucene(RowHasher hasher, String... values) {
    long[] sum = {0};
    int[] nextPosition = {0};
    for (String value : values) {
      int basePosition = nextPosition[0];
      new StandardAnalyzerProvider()
          .analyzeText(
              value,
              (term, offset, length, position) -> {
                long termHash = hasher.hashTerm(0, term, offset, length);
                sum[0] += hasher.hashPosting(termHash, basePosition + position);
                nextPosition[0] = basePosition + position + 1;
              });
    }
    return sum[0];
  }

  private static String createText(Random random, Function<Random, String> fragments) {
    return IntStream.range(0, random.nextInt(24))
        .mapToObj(_ -> fragments.apply(random))
        .collect(joining());
  }

  private static String escape(String text) {
    return text.chars()
        .mapToObj(character -> "\\u" + HexFormat.of().toHexDigits((char) character))
        .collect(joining());
  }
}
