package dev.catchup.agent;

import static dev.catchup.agent.AgentGroup.SHARD_COUNT;
import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.core.report.GapGroup;
import dev.catchup.projection.Projection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowingStandbyTest {
  private static final String DOCUMENT = "{\"value\": 1}";

  private final InMemorySource source = new InMemorySource();
  private final InMemoryCopy copy = new InMemoryCopy();

  @Test
  void readsSourceOnceUntilPreferredAgentStops(@TempDir Path directory) throws IOException {
    source.canSuspendShards = true;
    try (AgentGroup agents = new AgentGroup(directory, source, copy, Projection.WHOLE_DOCUMENT)) {
      replicateEntry("first");
      agents.startAgents();
      await().atMost(Duration.ofMinutes(1)).until(() -> source.suspendedCount.get() == SHARD_COUNT);
      source.deliveredCount.set(0);
      replicateEntry("second");
      agents.waitUntilVerified(1);
      for (String agent : SOURCE_AGENTS) {
        await().until(() -> agents.describeShard(agent, 0).getHead() == 1);
      }
      assertThat(source.deliveredCount).hasValue(SHARD_COUNT);

      agents.stopAgent(agents.waitForReport(0, _ -> true).sourceAgent());
      replicateEntry("third");
      agents.waitUntilVerified(2);
      copy.deleteRecord(0, "second");

      GapGroup gap = agents.waitForFinding(0).result().gaps().groups().getFirst();
      assertThat(gap.firstKey().name()).isEqualTo("second");
      assertThat(gap.fromPosition()).isEqualTo(1);
    }
  }

  private void replicateEntry(String key) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      long position = source.appendEntry(shard, key, DOCUMENT);
      copy.putRecord(shard, key, DOCUMENT, position);
      copy.setWatermark(shard, position);
    }
  }
}
