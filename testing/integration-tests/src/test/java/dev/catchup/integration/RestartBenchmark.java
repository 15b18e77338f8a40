package dev.catchup.integration;

import static dev.catchup.agent.AgentGroup.COPY_AGENT;
import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.catchup.agent.AgentGroup;
import dev.catchup.config.AuditConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Times a restart until every shard is verified. Runs only with -Dtest=RestartBenchmark. */
class RestartBenchmark extends RealStoreTestBase {
  private static final int RECORDS_PER_SHARD = 2_000_000;
  private static final int BATCH_SIZE = 250_000;
  private static final int REPEAT_COUNT = 3;

  @ParameterizedTest
  @EnumSource
  void measureRestarts(StoreKind kind) throws Exception {
    try (Pipeline pipeline = createPipeline(kind, UnaryOperator.identity())) {
      pipeline.agents.audit = AuditConfig.DEFAULT;
      for (int count = 0; count < RECORDS_PER_SHARD; count += BATCH_SIZE) {
        pipeline.replicateRecords(BATCH_SIZE);
      }
      List<String> names = List.of(SOURCE_AGENTS.getFirst(), COPY_AGENT);
      for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
        for (String mode : List.of("rebuild", "checkpoint")) {
          System.out.println("RESULT " + kind + " " + mode + ": " + measureRun(pipeline, names));
        }
        for (String name : names) {
          MoreFiles.deleteRecursively(
              pipeline.agents.getCheckpointDirectory(name), RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
    }
  }

  private static String measureRun(Pipeline pipeline, List<String> names) throws IOException {
    long startMillis = System.currentTimeMillis();
    for (String name : names) {
      pipeline.agents.startAgent(name);
    }
    await()
        .atMost(Duration.ofMinutes(5))
        .until(
            () ->
                pipeline.agents.collectReports().stream()
                    .allMatch(AgentGroup.isVerifiedTo(RECORDS_PER_SHARD - 1)));
    long verifiedMillis = System.currentTimeMillis();
    pipeline.agents.stopAgents();
    return "verified after %d ms, stopped in %d ms"
        .formatted(verifiedMillis - startMillis, System.currentTimeMillis() - verifiedMillis);
  }
}
