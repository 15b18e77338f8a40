package dev.catchup.connector.opensearch.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.opensearch.document.Document;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.projection.Ttl;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.ExpiringHashes;
import dev.catchup.spi.FieldType;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowEmitterTest {
  private static final Instant EXPIRY_TIME = Instant.parse("2030-01-01T00:00:00Z");
  private static final Projection PROJECTION =
      new Projection(
          null,
          null,
          List.of(new FieldDeclaration("time", FieldType.TIMESTAMP)),
          false,
          new Ttl("time", Duration.ZERO, Duration.ZERO));

  @Test
  void altersContentButKeepsExpiryOfUnsearchableDocument() {
    RowEmitter emitter = new RowEmitter(Set.of(0), Hashers.createRowHasher(PROJECTION, 1), "");
    byte[] json = "{\"time\": \"%s\"}".formatted(EXPIRY_TIME).getBytes(UTF_8);
    List<Long> rowHashes = new ArrayList<>();
    CopySink sink = createSink(rowHashes);

    for (String defectiveField : new String[] {null, "time"}) {
      Row row =
          emitter.createRow(
              "i/0", new Document(rowHashes.size(), "1", "1", 0, json, defectiveField, null));
      emitter.emitRow(row.rowId(), row, sink);
    }

    assertThat(rowHashes).hasSize(2).doesNotHaveDuplicates();
    for (long rowHash : rowHashes) {
      assertThat(rowHash & ExpiringHashes.RESERVED_MASK).isZero();
      assertThat(ExpiringHashes.getExpiryCode(rowHash))
          .isEqualTo(ExpiringHashes.encodeTime(EXPIRY_TIME.getEpochSecond()));
    }
  }

  /** Returns a sink that adds the last argument of each {@code putRow} to {@code rowHashes}. */
  private static CopySink createSink(List<Long> rowHashes) {
    return (CopySink)
        Proxy.newProxyInstance(
            CopySink.class.getClassLoader(),
            new Class<?>[] {CopySink.class},
            (_, _, arguments) -> rowHashes.add((Long) arguments[arguments.length - 1]));
  }
}
