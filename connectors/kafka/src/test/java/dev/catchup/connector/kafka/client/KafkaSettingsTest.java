package dev.catchup.connector.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

class KafkaSettingsTest {
  /** The source, {@code kafka-log} and the watermark reader all depend on such a client. */
  @Test
  void replacesAdminConnectionThatIsNeverAnswered() throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      broker.setSoTimeout(60_000);
      MapOptions options =
          new MapOptions(
              Map.of(
                  "bootstrap_servers",
                  "127.0.0.1:" + broker.getLocalPort(),
                  "topic",
                  "t",
                  "properties",
                  Map.of("default.api.timeout.ms", "120000")));
      Admin admin = new KafkaSettings(options).createAdmin("test");
      var _ = admin.describeCluster();
      try (Socket unanswered = broker.accept();
          Socket replacement = broker.accept()) {
        assertThat(replacement.getPort()).isNotEqualTo(unanswered.getPort());
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }
}
