package dev.catchup.projection;

import static dev.catchup.projection.ProjectionResult.SEED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.Numbers;
import dev.catchup.projection.value.ValueHasher;
import java.nio.charset.Charset;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document's hash depends neither on the parser that reads it nor on earlier documents. */
class JsonParsersTest {
  private static final byte[] SYNTAX_BYTES = "{}[],:\"\\ 019-+.eEu/#'\n\ttn\0".getBytes(UTF_8);

  private final ValueHasher hasher = new ValueHasher(SEED);
  private final JsonDocument document = new JsonDocument(hasher);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"a\":1,\"bé\\u00e9\\ud83d\\ude00\":[-0,0.5e+3,-1.25E-2,0e1,true,null,false,{}]}",
        "{\"c😀\":\"x\\n\\u0041é€😀\",\"a_name_of_many_bytes\":{\"k\":[]},\"\":-9223372036854775809}",
        "{ \"a\" : [ 1 , 20 ] , \"abcde\" : -10.0 , \"a\" : -0.0 }"
      })
  void agreesWithNewParserOnMutatedDocuments(String json) {
    SplittableRandom random = new SplittableRandom(SEED);
    int validCount = 0;
    for (int index = 0; index < 5_000; index++) {
      byte[] bytes = json.getBytes(UTF_8);
      for (int mutationCount = random.nextInt(3); mutationCount > 0; mutationCount--) {
        bytes[random.nextInt(bytes.length)] =
            random.nextInt(4) == 0
                ? (byte) random.nextInt()
                : SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
      }
      validCount += hashWithBothParsers(bytes).isPresent() ? 1 : 0;
    }
    assertThat(validCount).isBetween(1_000, 4_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"a\":{}", "{\"a\":[{}", "{\"a\":\"}", "{\"a}", "{}{}", "{} }", "{}\"}"})
  void discardsParserAfterIncompleteOrTrailingInput(String json) {
    assertThat(hashWithBothParsers(json)).isEmpty();
    assertThat(hashWithBothParsers("{\"b\":1}")).isPresent();
  }

  @Test
  void distinguishesNamesWithLeadingZeroBytes() {
    assertThat(List.of("", "a", "\\u0000", "\\u0000a", "\\u0000\\u0000a", "abcde", "abcd\\u0000e"))
        .map(name -> hashWithBothParsers("{\"" + name + "\":1}").orElseThrow())
        .doesNotHaveDuplicates();
  }

  @Test
  void enforcesLimits() {
    assertThat(
            List.of(
                "{\"a\":" + "1".repeat(Numbers.MAX_LENGTH + 1) + "}",
                "{\"a\":0." + "1".repeat(Numbers.MAX_LENGTH + 1) + "}",
                "{\"" + "a".repeat(60_000) + "\":1}",
                "{\"a\":" + "[".repeat(500) + "]".repeat(500) + "}"))
        .map(this::hashWithBothParsers)
        .containsOnly(OptionalLong.empty());
    assertThat(hashWithBothParsers("{\"a\":\"" + "xé😀".repeat(100_000) + "\"}")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void acceptsByteOrderMarkAfterAnotherDocument(Charset charset) {
    OptionalLong expectedHash = hashWithBothParsers("{\"a\":1}");
    byte[] json = "\uFEFF{\"a\":1}".getBytes(charset);
    assertThat(hashDocument(document, json, 0, json.length)).isPresent().isEqualTo(expectedHash);
  }

  private OptionalLong hashWithBothParsers(String json) {
    return hashWithBothParsers(json.getBytes(UTF_8));
  }

  /** Leading whitespace selects a new, blocking parser. */
  private OptionalLong hashWithBothParsers(byte[] json) {
    byte[] padded = " ".repeat(json.length + 4).getBytes(UTF_8);
    System.arraycopy(json, 0, padded, 4, json.length);
    OptionalLong expectedHash = hashDocument(new JsonDocument(hasher), padded, 0, padded.length);
    assertThat(expectedHash)
        .as(() -> new String(json, UTF_8))
        .isEqualTo(hashDocument(document, padded, 4, json.length))
        .isEqualTo(hashDocument(document, padded, 0, padded.length));
    return expectedHash;
  }

  private OptionalLong hashDocument(JsonDocument target, byte[] json, int offset, int length) {
    try {
      return OptionalLong.of(
          new JsonHasher(hasher, Projection.WHOLE_DOCUMENT)
              .hashValue(target.parseValue(json, offset, length)));
    } catch (InvalidValueException e) {
      return OptionalLong.empty();
    }
  }
}
