package dev.catchup.testbed.runner.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.PartitionScope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TcpProxyTest {
  private static final Node CLIENT = new Node(Role.COPY_AGENT, 0);
  private static final Node SERVER = new Node(Role.SOURCE_AGENT, 0);

  @Test
  void holdsDataOnlyWhileLinkIsBlocked() throws IOException {
    PartitionTable partitions = new PartitionTable();
    try (PortAllocator ports = new PortAllocator();
        ServerSocket server = new ServerSocket()) {
      Endpoint endpoint = new Endpoint(ports.allocatePort(), ports.allocatePort());
      server.bind(PortAllocator.createAddress(endpoint.listenPort()));
      try (var _ =
              new TcpProxy(
                  SERVER,
                  endpoint,
                  partitions,
                  () -> Map.of(ProcessHandle.current().pid(), CLIENT));
          Socket client =
              new Socket(InetAddress.ofLiteral(PortAllocator.HOST), endpoint.advertisedPort());
          Socket accepted = server.accept()) {
        partitions.addPartition(new PartitionTable.Partition(CLIENT, PartitionScope.MONITORS));
        client.getOutputStream().write(1);
        assertThat(accepted.getInputStream().read()).isEqualTo(1);

        PartitionTable.Partition partition =
            new PartitionTable.Partition(CLIENT, PartitionScope.SOURCES);
        partitions.addPartition(partition);
        client.getOutputStream().write(2);
        client.shutdownOutput();
        accepted.setSoTimeout(500);
        assertThatThrownBy(accepted.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);

        partitions.removePartition(partition);
        accepted.setSoTimeout(0);
        assertThat(accepted.getInputStream().readAllBytes()).containsExactly(2);
      }
    }
  }
}
