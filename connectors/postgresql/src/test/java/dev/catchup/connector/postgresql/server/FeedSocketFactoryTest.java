package dev.catchup.connector.postgresql.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.postgresql.TestServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

class FeedSocketFactoryTest {
  @ParameterizedTest
  @CsvSource({"30, 8192", "500, 33554", "20000, 65536"})
  void sizesTheBufferByTheRoundTrip(long micros, int expectedByteCount) {
    assertThat(FeedSocketFactory.computeBufferByteCount(Duration.ofNanos(1000 * micros)))
        .isEqualTo(expectedByteCount);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void givesTheSenderASmallWindow() throws Exception {
    try (TestServer server = TestServer.startPrimary()) {
      Connection connection =
          new Database(new MapOptions(Map.of("url", server.getUrl())), "any")
              .openReplicationConnection(Duration.ZERO);
      try {
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SELECT repeat('x', 500), generate_series(1, 200000)) TO STDOUT");
        String query =
            "SELECT coalesce(max(client_port), 0) FROM pg_stat_activity"
                + " WHERE backend_type = 'walsender' AND wait_event = 'ClientWrite'";
        long port = await().until(() -> server.queryLong(query), each -> each > 0);

        // Linux doubles the 8 KiB.
        assertThat(countUnreadBytes(port)).isLessThanOrEqualTo(16 << 10);
      } finally {
        Database.abortConnection(connection);
      }
    }
  }

  private static int countUnreadBytes(long localPort) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      lines.addAll(Files.exists(file) ? Files.readAllLines(file) : List.of());
    }
    return lines.stream()
        .map(line -> line.strip().split("[ :]+", -1))
        .filter(fields -> fields[2].equals("%04X".formatted(localPort)) && fields[5].equals("01"))
        .mapToInt(fields -> Integer.parseInt(fields[7], 16))
        .min()
        .orElseThrow();
  }
}
