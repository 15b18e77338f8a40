package dev.catchup.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovedAgentTest {
  @Test
  void retriesDropOfDurableReaderAfterRestart(@TempDir Path directory) throws IOException {
    try (AgentCluster cluster = new AgentCluster(directory)) {
      List<String> requests = cluster.source.dropRequests;
      cluster.startAgent("source-0");
      cluster.sourceAgents = List.of("source-0");
      cluster.reloadAgent("source-0");
      await().atMost(Duration.ofSeconds(30)).until(() -> !requests.isEmpty());
      cluster.stopAgent("source-0");
      requests.clear();

      cluster.startAgent("source-0");

      await().atMost(Duration.ofSeconds(30)).until(() -> !requests.isEmpty());
      assertThat(requests).allMatch(readerName -> readerName.endsWith(".source-1"));
    }
  }
}
