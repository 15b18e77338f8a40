package dev.catchup.projection;

import static dev.catchup.projection.ProjectionResult.SEED;
import static dev.catchup.projection.ProjectionResult.hashSource;
import static dev.catchup.projection.ProjectionResult.hashStored;
import static dev.catchup.projection.ProjectionResult.projectDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.JsonNull;
import dev.catchup.spi.RowHasher;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CanonicalValueTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          integer   | 1; 1.0; 1e0; "1"; 10e-1                  | 2                 | 1.5
          integer   | 9223372036854775809; "9223372036854775809.0" | 9223372036854775808 | true
          decimal   | 1.50; "1.5"; 15e-1                       | 1.5000000000000000001 | "x"
          decimal   | 1e999999999; 10e999999998                | 1e999999998       | {}
          double    | 0.1; "0.1"; 0.10000000000000000001       | 0.2               | "1d"
          double    | 0; -0.0                                  | "NaN"             | 1e999
          double    | NaN; "NaN"; "nan"                        | "Infinity"        | "NaNa"
          float     | 19.99; 19.989999771118164; "19.990000001" | 19.990002        | "x"
          decimal   | "NaN"; NaN                               | "-Infinity"       | "none"
          decimal   | "Infinity"; Infinity; "+inf"             | -Infinity         | "infinite"
          timestamp | "infinity"; "Infinity"                   | "-infinity"       | "NaN"
          timestamp | "0044-03-15 12:00:00+00 BC"; "-0043-03-15T12:00Z" | "0044-03-15 12:00:00+00" | "0044-03-15 AC"
          timestamp | "0001-02-29 BC"; "0000-02-29"            | "0001-02-28"      | "0001-02-29"
          timestamp | "294276-12-31 23:59:59+00"; "+294276-12-31T23:59:59Z"; 9224318015999000 | "4276-12-31 23:59:59" | "12345678901-01-01"
          boolean   | true; "t"; "TRUE"; 1; "1"                | "f"               | 2
          string    | "A"; "\\u0041"; ["A"]                    | "a"               | 1
          timestamp | 0; "0"; 0.9; "1970-01-01"; "1970-01-01 01:00:00.0009+01" | 1 | "1970-02-30"
          """)
  void equatesRepresentations(String type, String equalValues, String other, String invalid) {
    Projection projection = createProjection(type);
    long expectedHash = hashSource(projection, wrapValue(equalValues.split(";", 0)[0]));
    for (String value : equalValues.split(";", 0)) {
      assertThat(hashStored(projection, wrapValue(value)).hash()).as(value).isEqualTo(expectedHash);
    }
    assertThat(hashSource(projection, wrapValue(other))).isNotEqualTo(expectedHash);
    assertThat(projectDocument(projection, wrapValue(invalid)).causes()).hasSize(1);
    assertThat(hashStored(projection, wrapValue(invalid)).hash()).isNotIn(expectedHash, 0L);
  }

  @Test
  void comparesLongestPostgresqlNumericExactly() {
    String digits = "7".repeat(131_072) + "." + "3".repeat(16_382);
    for (Projection projection : List.of(createProjection("decimal"), Projection.WHOLE_DOCUMENT)) {
      assertThat(hashSource(projection, wrapValue(digits)))
          .isEqualTo(hashStored(projection, wrapValue(digits + "0")).hash())
          .isNotEqualTo(hashStored(projection, wrapValue(digits + "1")).hash());
      assertThat(hashSource(projection, wrapValue("1" + "0".repeat(131_071))))
          .isEqualTo(hashStored(projection, wrapValue("1e131071")).hash());
    }
  }

  @Test
  void roundsTimestampsToNearestIfDeclared() {
    Map<String, String> attributes =
        Map.of("type", "timestamp", "precision", "seconds", "rounding", "nearest");
    RowHasher hasher =
        Hashers.createRowHasher(
            new Projection(null, null, List.of(FieldDeclaration.parseAttributes("v", attributes))),
            SEED);
    assertThat(hasher.hashString(0, "2027-01-01"))
        .isEqualTo(hasher.hashString(0, "2026-12-31 23:59:59.5"))
        .isEqualTo(hasher.hashString(0, "2027-01-01 00:00:00.499"))
        .isNotEqualTo(hasher.hashString(0, "2026-12-31 23:59:59.499"))
        .isNotEqualTo(hasher.hashString(0, "infinity"));
  }

  @Test
  void tellsJsonNullFromSqlNullOnlyIfBothStoresDo() {
    String jsonNull = wrapValue(JsonNull.MARKER);
    for (Projection projection : List.of(createProjection("json"), Projection.WHOLE_DOCUMENT)) {
      assertThat(hashSource(projection, jsonNull))
          .isEqualTo(hashStored(projection, wrapValue("null")).hash());
      Projection distinct = projection.withDistinctJsonNull();
      assertThat(hashSource(distinct, jsonNull))
          .isEqualTo(hashStored(distinct, jsonNull).hash())
          .isNotEqualTo(hashStored(distinct, wrapValue("null")).hash());
    }
  }

  @Test
  void equatesRandomTimestampsInEveryOffset() {
    RowHasher hasher = Hashers.createRowHasher(createProjection("timestamp"), SEED);
    Random random = new Random(SEED);
    for (int i = 0; i < 10_000; i++) {
      long millis = random.nextLong(-10_000_000_000_000L, 10_000_000_000_000L);
      Instant instant = Instant.ofEpochMilli(millis).plusNanos(random.nextInt(1_000_000));
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(random.nextInt(-50_000, 50_000));
      String text = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(instant.atOffset(offset));
      assertThat(hasher.hashString(0, text))
          .as(text)
          .isEqualTo(hasher.hashLong(0, millis))
          .isNotEqualTo(hasher.hashLong(0, millis + 1));
    }
  }

  /** Small random documents often repeat or differ in one value, which tests both directions. */
  @Test
  void hashesRandomDocumentsEquallyExactlyIfTheyAreEqual() {
    Random random = new Random(SEED);
    Map<Long, Object> documentsByHash = new HashMap<>();
    for (int i = 0; i < 10_000; i++) {
      Object document = generateObject(random, 3);
      long hash = hashSource(Projection.WHOLE_DOCUMENT, formatRandomly(document, random));
      assertThat(hashStored(Projection.WHOLE_DOCUMENT, formatRandomly(document, random)).hash())
          .as("%s", document)
          .isEqualTo(hash);
      assertThat(documentsByHash.computeIfAbsent(hash, _ -> document)).isEqualTo(document);
    }
  }

  @Test
  void rejectsInvalidDeclarations() {
    assertThatThrownBy(() -> new Projection("doc.a ==", null, List.of()))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining("filter");
    assertThatThrownBy(() -> createProjection("real")).hasMessageContaining("'real'");
  }

  private static Projection createProjection(String type) {
    Map<String, String> attributes =
        type.equals("timestamp")
            ? Map.of("type", type, "epoch_unit", "millis")
            : Map.of("type", type);
    return new Projection(null, null, List.of(FieldDeclaration.parseAttributes("v", attributes)));
  }

  private static String wrapValue(String json) {
    return "{\"v\":" + json + "}";
  }

  private static Object generateObject(Random random, int depth) {
    Map<String, Object> members = new TreeMap<>();
    for (int i = random.nextInt(4); i > 0; i--) {
      members.put(Integer.toString(random.nextInt(3)), generateValue(random, depth - 1));
    }
    return members;
  }

  private static Object generateValue(Random random, int depth) {
    return switch (random.nextInt(depth > 0 ? 5 : 3)) {
      case 0 -> random.nextInt(3);
      case 1 -> Integer.toString(random.nextInt(3));
      case 2 -> random.nextBoolean();
      case 3 -> generateObject(random, depth);
      default ->
          Stream.generate(() -> generateValue(random, depth - 1)).limit(random.nextInt(3)).toList();
    };
  }

  private static String formatRandomly(Object value, Random random) {
    List<String> parts = new ArrayList<>();
    return switch (value) {
      case Map<?, ?> members -> {
        members.forEach(
            (name, member) ->
                parts.add(formatRandomly(name, random) + ":" + formatRandomly(member, random)));
        Collections.shuffle(parts, random);
        yield "{" + String.join(random.nextBoolean() ? "," : " ,\n", parts) + "}";
      }
      case List<?> elements -> {
        elements.forEach(element -> parts.add(formatRandomly(element, random)));
        yield "[" + String.join(",", parts) + "]";
      }
      case String digit -> (random.nextBoolean() ? "\"" : "\"\\u003") + digit + "\"";
      case Integer number -> number + List.of("", ".0", "e0").get(random.nextInt(3));
      default -> value.toString();
    };
  }
}
