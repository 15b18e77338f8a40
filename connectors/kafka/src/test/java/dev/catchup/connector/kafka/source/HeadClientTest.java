package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.client.KafkaSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class HeadClientTest {
  @Test
  void keepsNewClientAfterLateTimeoutOfClosedClient() throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Node leader = new Node(0, "127.0.0.1", broker.getLocalPort());
      MapOptions options =
          new MapOptions(Map.of("bootstrap_servers", "127.0.0.1:" + leader.port(), "topic", "t"));
      try (HeadClient client = new HeadClient(new KafkaSettings(options), "test")) {
        Admin closedAdmin = client.connectLeader(leader);
        client.disconnectLeader(leader, closedAdmin);
        Admin newAdmin = client.connectLeader(leader);

        client.disconnectLeader(leader, closedAdmin);

        assertThat(client.connectLeader(leader)).isSameAs(newAdmin).isNotSameAs(closedAdmin);
      }
    }
  }
}
