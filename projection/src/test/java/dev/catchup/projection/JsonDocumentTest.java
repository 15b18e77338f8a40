package dev.catchup.projection;

import static dev.catchup.projection.ProjectionResult.SEED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.Numbers;
import dev.catchup.projection.value.ValueHasher;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The parser accepts exactly the documents that Jackson accepts, with the same values, whatever it
 * has parsed before. {@code -Dcatchup.json.documentCount} makes a longer fuzz run.
 */
class JsonDocumentTest {
  private static final int DOCUMENT_COUNT =
      Integer.getInteger("catchup.json.documentCount", 20_000);
  private static final byte[] SYNTAX_BYTES =
      "{}[],:\"\\ 019-+.eEu/#'\n\r\ttnNI\0\u001f!\u007f".getBytes(UTF_8);
  private static final List<String> STRING_FRAGMENTS =
      List.of(
          ("a|bc|a run of plain text| |é|Жя|€|中|😀|\u007f|\\n|\\t|\\b|\\f|\\r|\\/|\\\\|\\\"|\\u0000"
                  + "|\\u00e9|\\uFFFF|\\ud83d\\ude00|\\ud83d|\\uDE00")
              .split("\\|"));
  private static final List<String> SCALARS =
      List.of(
          ("true false null 0 -0 7 -12 0.5 -0.0 1e3 1E+2 2.50e-7 NaN Infinity -Infinity +Infinity"
                  + " -INF +INF 999999999999999999 -99999999999999999 -999999999999999999"
                  + " 9223372036854775808 {\"\\u0000\":null}")
              .split(" "));

  private final ValueHasher hasher = new ValueHasher(SEED);
  private final JsonDocument document = new JsonDocument(hasher);
  private final SplittableRandom random = new SplittableRandom(SEED);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"a\":1,\"bé\\u00e9\\ud83d\\ude00\":[-0,0.5e+3,-1.25E-2,0e1,true,null,false,{}]}",
        "{\"c😀\":\"x\\n\\u0041é€😀\",\"a_name_of_many_bytes\":{\"k\":[]},\"\":-9223372036854775809}",
        "{ \"a\" : [ 1 , 20 ] , \"abcde\" : -10.0 , \"a\" : -0.0 }"
      })
  void agreesWithJacksonOnMutatedDocuments(String json) {
    int validCount = 0;
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      validCount += parseWithBothParsers(mutateBytes(json.getBytes(UTF_8))).isPresent() ? 1 : 0;
    }
    assertThat(validCount).isBetween(DOCUMENT_COUNT / 5, DOCUMENT_COUNT * 4 / 5);
  }

  @Test
  void reusesNoBufferOfLargeDocument() {
    String text = "x".repeat(1 << 20);
    byte[] large = ('"' + text + '"').getBytes(UTF_8);
    JsonDocument.Node root = document.parseValue(large, 0, large.length);

    document.parseValue("\"small\"".getBytes(UTF_8), 0, 7);

    assertThat(root.getText()).isEqualTo(text);
  }

  @Test
  void agreesWithJacksonOnGeneratedDocuments() {
    int validCount = 0;
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      byte[] json = mutateBytes(generateValue(random.nextInt(4)).getBytes(UTF_8));
      validCount += parseWithBothParsers(json).isPresent() ? 1 : 0;
    }
    assertThat(validCount).isBetween(DOCUMENT_COUNT / 5, DOCUMENT_COUNT * 4 / 5);
  }

  /** Names that repeat are predicted, and new ones fill the table of prefixes many times. */
  @Test
  void agreesWithJacksonWhileNamesChange() {
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      String name = "n".repeat(random.nextInt(32)) + random.nextInt(1 + index % 100);
      String json =
          "{\"a\":1,\"%1$s\": {\"%1$s\":2,\"a\":[{\"a\":3}]}%2$s\"a%3$s\":4}"
              .formatted(name, index % 9 == 0 ? "" : ",", index % 5 == 0 ? "" : "b");
      assertThat(parseWithBothParsers(json).isPresent()).isEqualTo(index % 9 != 0);
    }
  }

  /** Each byte value at each offset within the eight bytes that are scanned at a time. */
  @Test
  void agreesWithJacksonOnEachByteOfAString() {
    for (int index = 0; index < 20; index++) {
      for (int value = 0; value < 256; value++) {
        byte[] json = "[\"!# ![]^!#!# ![]^!#!# \"]".getBytes(UTF_8);
        json[2 + index] = (byte) value;
        parseWithBothParsers(json);
      }
    }
  }

  @Test
  void agreesWithJacksonOnEachUtf8Prefix() {
    for (int lead = 0x80; lead < 0x100; lead++) {
      for (int second = 0x7F; second <= 0xC0; second++) {
        for (String rest : List.of("", "80", "bf80", "808080")) {
          parseWithBothParsers(HexFormat.of().parseHex("22%x%x%s22".formatted(lead, second, rest)));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "{\"a\":{}",
        "{\"a\":[{}",
        "{\"a\":\"}",
        "{\"a}",
        "{}{}",
        "{} }",
        "{}\"}",
        "{}\0",
        "[1,]",
        "{\"a\":1,}",
        "{,}",
        "[,]",
        "[1 2]",
        "01",
        "1.",
        ".5",
        "+1",
        "1e",
        "-",
        "-NaN",
        "truex",
        "\"\\",
        "\"\\u12"
      })
  void rejectsIncompleteOrTrailingInput(String json) {
    assertThat(parseWithBothParsers(json)).isEmpty();
    assertThat(parseWithBothParsers("{\"b\":1}")).isPresent();
  }

  @Test
  void distinguishesNamesWithLeadingZeroBytes() {
    JsonHasher jsonHasher = new JsonHasher(hasher, Projection.WHOLE_DOCUMENT);
    assertThat(List.of("", "a", "\\u0000", "\\u0000a", "\\u0000\\u0000a", "abcde", "abcd\\u0000e"))
        .map(name -> ("{\"" + name + "\":1}").getBytes(UTF_8))
        .map(json -> jsonHasher.hashValue(document.parseValue(json, 0, json.length)))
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
        .map(this::parseWithBothParsers)
        .containsOnly(Optional.empty());
    assertThat(
            List.of(
                "{\"a\":\"" + "xé😀".repeat(100_000) + "\"}",
                "{\"a\":" + "1".repeat(Numbers.MAX_LENGTH) + "}",
                "{\"a\":" + "[".repeat(499) + "]".repeat(499) + "}"))
        .map(this::parseWithBothParsers)
        .doesNotContain(Optional.empty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void acceptsEachEncodingWithAndWithoutByteOrderMark(Charset charset) {
    String json = "{\"a\":\"é😀\"}";
    Optional<Object> expected = parseWithBothParsers(json);
    assertThat(parseWithBothParsers(json.getBytes(charset))).isPresent().isEqualTo(expected);
    assertThat(parseWithBothParsers(("\uFEFF" + json).getBytes(charset))).isEqualTo(expected);
  }

  private Optional<Object> parseWithBothParsers(String json) {
    return parseWithBothParsers(json.getBytes(UTF_8));
  }

  /** The bytes around the document would complete a truncated one. */
  private Optional<Object> parseWithBothParsers(byte[] json) {
    byte[] padded = "\"}]".repeat(json.length / 3 + 4).getBytes(UTF_8);
    System.arraycopy(json, 0, padded, 4, json.length);
    Optional<Object> actual;
    try {
      actual = Optional.of(convertNode(document.parseValue(padded, 4, json.length)));
    } catch (InvalidValueException _) {
      actual = Optional.empty();
    }
    assertThat(actual)
        .as(() -> new String(json, UTF_8) + " " + HexFormat.of().formatHex(json))
        .isEqualTo(JacksonOracle.parseValue(json));
    return actual;
  }

  /** Also checks the hashes, which are computed from another form of the text. */
  private Object convertNode(Node node) {
    Map<String, Object> members = new HashMap<>();
    List<Object> elements = new ArrayList<>();
    for (Node child = node.firstChild; child != null; child = child.nextSibling) {
      if (node.kind == JsonDocument.Kind.OBJECT) {
        assertThat(child.nameHash).isEqualTo(hasher.hashName(child.getName()));
        assertThat(members.put(child.getName(), convertNode(child))).isNull();
      } else {
        elements.add(convertNode(child));
      }
    }
    return switch (node.kind) {
      case OBJECT -> members;
      case ARRAY -> elements;
      case STRING -> {
        assertThat(node.hashString()).isEqualTo(hasher.hashString(node.getText()));
        yield node.getText();
      }
      case LONG -> node.longValue;
      case DECIMAL -> new JacksonOracle.Decimal(node.getText());
      case TRUE -> true;
      case FALSE -> false;
      case OVERSIZED -> throw new AssertionError("no document has that marker");
      case NULL -> node.isJsonNull ? JacksonOracle.Null.MARKED : JacksonOracle.Null.PLAIN;
    };
  }

  /** Replaces, inserts or removes up to two bytes, or truncates. */
  private byte[] mutateBytes(byte[] json) {
    byte[] bytes = json;
    for (int count = random.nextInt(3); count > 0 && bytes.length > 0; count--) {
      int index = random.nextInt(bytes.length);
      int kind = random.nextInt(16);
      if (kind < 3) {
        System.arraycopy(bytes, index + 1, bytes, index, bytes.length - index - 1);
        bytes = Arrays.copyOf(bytes, kind == 0 ? index : bytes.length - 1);
        continue;
      }
      if (kind < 6) {
        bytes = Arrays.copyOf(bytes, bytes.length + 1);
        System.arraycopy(bytes, index, bytes, index + 1, bytes.length - index - 1);
      }
      bytes[index] =
          random.nextInt(4) == 0
              ? (byte) random.nextInt()
              : SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
    }
    return bytes;
  }

  private String generateValue(int depth) {
    String value =
        switch (depth == 0 ? random.nextInt(2) : random.nextInt(5)) {
          case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
          case 1 -> generateString(12);
          case 2 ->
              IntStream.range(0, random.nextInt(4))
                  .mapToObj(_ -> generateValue(depth - 1))
                  .collect(joining(",", "[", "]"));
          default ->
              IntStream.range(0, random.nextInt(5))
                  .mapToObj(_ -> addWhitespace(generateString(3)) + ":" + generateValue(depth - 1))
                  .collect(joining(",", "{", "}"));
        };
    return addWhitespace(value);
  }

  private String generateString(int fragmentLimit) {
    return random
        .ints(random.nextInt(fragmentLimit), 0, STRING_FRAGMENTS.size())
        .mapToObj(STRING_FRAGMENTS::get)
        .collect(joining("", "\"", "\""));
  }

  private String addWhitespace(String token) {
    return random.nextInt(4) == 0 ? " \r\n\t".substring(random.nextInt(5)) + token + " " : token;
  }
}
