package dev.catchup.projection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.projection.JsonDocument.Node;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares the parser with Jackson's: both accept the same inputs, and read the same values. */
final class JsonDocumentTest {
  private static final JsonMapper JACKSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();
  private static final List<String> SAMPLES =
      List.of(
          "{\"a\":1,\"b\":[true,false,null,{}],\"a\":{\"c\":[]},\"\":\"\"}",
          " {\r\n\t\"long member name\" : \"a text of more than sixteen bytes\" , \"n\" : -0 } ",
          "[0,-1,1.50,2e3,-2.5E-3,1e+2,999999999999999999,9223372036854775808,-99999999999999999]",
          "{\"\\u0061\\n\":\"\\\"\\\\\\/\\b\\f\\n\\r\\t\\u00e9\\ud83d\\uDE00\"}",
          "{\"größe\":\"a long prefix, then é, € and 😀\\t\",\"x\":\"1234567\",\"y\":\"12345678\"}",
          "\"text\"");
  private static final byte[] MUTATION_BYTES = "{}[]\",:\\ \t\n\1\177u01-+.eEtfné".getBytes(UTF_8);

  private final ValueHasher hasher = new ValueHasher(1);
  private final JsonDocument document = new JsonDocument(hasher);

  @Test
  void matchesJacksonForMutatedDocuments() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int index = 0; index < 100_000; index++) {
      byte[] json = SAMPLES.get(index % SAMPLES.size()).getBytes(UTF_8);
      for (int mutation = random.nextInt(3); mutation > 0; mutation--) {
        json = mutateBytes(json, random);
      }
      Optional<Object> value = parseValue(json);
      assertThat(value).as(new String(json, UTF_8)).isEqualTo(parseWithJackson(json));
      acceptedCount += value.isPresent() ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(35_000, 65_000);
  }

  @Test
  void rejectsEveryTruncation() {
    for (String sample : SAMPLES) {
      byte[] json = sample.strip().getBytes(UTF_8);
      for (int length = 0; length < json.length; length++) {
        assertThat(parseValue(Arrays.copyOf(json, length))).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"22c0af22", "22eda08022", "22ff22", "22e28222", "efbb7b7d", "7b007d00"})
  void rejectsInvalidUtf8(String hexBytes) {
    assertThat(parseValue(HexFormat.of().parseHex(hexBytes))).isEmpty();
  }

  @Test
  void skipsAByteOrderMark() {
    assertThat(parseValue("\ufeff{\"a\":true}".getBytes(UTF_8))).contains(Map.of("a", true));
  }

  @Test
  void limitsNestingAndNumberLength() {
    assertThat(parseValue(("[".repeat(500) + "]".repeat(500)).getBytes(UTF_8))).isPresent();
    assertThat(parseValue(("[".repeat(501) + "]".repeat(501)).getBytes(UTF_8))).isEmpty();
    assertThat(parseValue("1".repeat(1000).getBytes(UTF_8))).isPresent();
    assertThat(parseValue("1".repeat(1001).getBytes(UTF_8))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d", "name%d", "a prefix%08d", "a long prefix %04d and a long suffix"})
  void distinguishesMoreNamesThanTheCacheHolds(String format) {
    for (int index = 0; index < 10_000; index++) {
      String name = format.formatted(index % 5000);
      assertThat(parseValue(("{\"" + name + "\":true}").getBytes(UTF_8)))
          .contains(Map.of(name, true));
    }
  }

  private static byte[] mutateBytes(byte[] json, Random random) {
    int index = random.nextInt(json.length);
    int removedCount = random.nextInt(2);
    int insertedCount = random.nextInt(2);
    byte[] mutated = Arrays.copyOf(json, json.length - removedCount + insertedCount);
    int tailLength = json.length - index - removedCount;
    System.arraycopy(json, index + removedCount, mutated, index + insertedCount, tailLength);
    if (insertedCount > 0) {
      mutated[index] = MUTATION_BYTES[random.nextInt(MUTATION_BYTES.length)];
    }
    return mutated;
  }

  /** Surrounds the input with bytes that would complete a string, if they were read. */
  private Optional<Object> parseValue(byte[] json) {
    byte[] padded = new byte[json.length + 16];
    Arrays.fill(padded, (byte) '"');
    System.arraycopy(json, 0, padded, 3, json.length);
    try {
      return Optional.of(convertNode(document.parseValue(padded, 3, json.length)));
    } catch (InvalidValueException e) {
      return Optional.empty();
    }
  }

  private Object convertNode(Node node) {
    Map<String, Object> members = new HashMap<>();
    List<Object> elements = new ArrayList<>();
    for (Node child = node.firstChild; child != null; child = child.nextSibling) {
      if (node.kind == JsonDocument.Kind.OBJECT) {
        assertThat(child.nameHash).isEqualTo(hasher.hashName(child.name));
        assertThat(members.put(child.name, convertNode(child))).isNull();
      } else {
        elements.add(convertNode(child));
      }
    }
    return switch (node.kind) {
      case OBJECT -> members;
      case ARRAY -> elements;
      case STRING -> List.of(node.getText(), node.hashString());
      case LONG -> Numbers.parseDecimal(Long.toString(node.longValue));
      case DECIMAL -> node.getDecimal();
      case TRUE -> true;
      case FALSE -> false;
      case NULL -> "null";
    };
  }

  private Optional<Object> parseWithJackson(byte[] json) {
    try {
      JsonNode root = JACKSON.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString());
      return root.isMissingNode() ? Optional.empty() : Optional.of(convertJacksonNode(root));
    } catch (JacksonException | NumberFormatException | CharacterCodingException e) {
      return Optional.empty();
    }
  }

  private Object convertJacksonNode(JsonNode node) {
    Map<String, Object> members = new HashMap<>();
    node.forEachEntry((name, value) -> members.put(name, convertJacksonNode(value)));
    return switch (node.getNodeType()) {
      case OBJECT -> members;
      case ARRAY -> node.valueStream().map(this::convertJacksonNode).toList();
      case STRING -> List.of(node.stringValue(), hasher.hashString(node.stringValue()));
      case NUMBER -> node.decimalValue().stripTrailingZeros();
      case BOOLEAN -> node.booleanValue();
      default -> "null";
    };
  }
}
