package dev.catchup.projection;

import static dev.catchup.projection.ProjectionResult.SEED;
import static dev.catchup.projection.ProjectionResult.hashSource;
import static dev.catchup.projection.ProjectionResult.hashStored;
import static dev.catchup.projection.ProjectionResult.projectDocument;
import static dev.catchup.spi.ExpiringHashes.getExpiryCode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.ExpiringHashes;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.RowHasher;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TtlProjectionTest {
  private static final Instant TIME = Instant.parse("2030-01-01T00:00:00Z");
  private static final Projection PROJECTION = createProjection(Duration.ofHours(1));

  @Test
  void encodesSameExpiryOnBothSides() {
    String json = "{\"time\":\"" + TIME + "\",\"body\":\"word\",\"count\":7}";
    RowHasher hasher = Hashers.createRowHasher(PROJECTION, SEED);
    byte[] term = "word".getBytes(UTF_8);
    long fieldHashSum =
        hasher.hashLong(0, TIME.toEpochMilli())
            + hasher.hashPosting(hasher.hashTerm(1, term, 0, term.length), 0)
            + hasher.hashLong(2, 7);

    long hash = hashSource(PROJECTION, json);

    assertThat(getExpiryCode(hash))
        .isEqualTo(ExpiringHashes.encodeTime(TIME.getEpochSecond() + 3600));
    assertThat(hash)
        .isEqualTo(fieldHashSum)
        .isEqualTo(hashStored(PROJECTION, json).hash())
        .isNotEqualTo(hashSource(PROJECTION, json.replace("word", "other")))
        .isNotEqualTo(hashSource(PROJECTION, json.replace("00Z", "00.001Z")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"count\":1}", "{\"time\":null}", "{\"time\":\"x\"}", "{\"time\":[1,2]}", "["})
  void givesNoExpiryToStoredRowWithoutValidTimestamp(String json) {
    assertThat(getExpiryCode(hashStored(PROJECTION, json).hash()))
        .isEqualTo(ExpiringHashes.NO_EXPIRY);
  }

  @Test
  void rejectsSeveralTimestamps() {
    assertThat(projectDocument(PROJECTION, "{\"time\":[1,2]}").causes()).hasSize(1);
  }

  @Test
  void includesDurationInFingerprint() {
    assertThat(createProjection(Duration.ZERO).computeFingerprint(SEED))
        .isNotEqualTo(PROJECTION.computeFingerprint(SEED));
  }

  private static Projection createProjection(Duration duration) {
    List<FieldDeclaration> fields =
        List.of(
            FieldDeclaration.parseAttributes(
                "time", Map.of("type", "timestamp", "epoch_unit", "millis")),
            FieldDeclaration.parseAttributes(
                "body", Map.of("type", "text", "analyzer", "whitespace")),
            new FieldDeclaration("count", FieldType.INTEGER));
    return new Projection(null, null, fields, false, new Ttl("time", duration, Duration.ZERO));
  }
}
