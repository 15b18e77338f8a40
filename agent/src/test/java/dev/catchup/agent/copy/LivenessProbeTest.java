package dev.catchup.agent.copy;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LivenessProbeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void failsWhenOnlyKernelAcceptsConnections() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
        LivenessProbe probe =
            new LivenessProbe(URI.create("tcp://127.0.0.1:" + server.getLocalPort()))) {
      probe.start();
      server.accept().close();
      await().atMost(TIMEOUT).until(() -> probe.getFailure() == null);
      await().atMost(TIMEOUT).until(() -> probe.getFailure() != null);
    }
  }
}
