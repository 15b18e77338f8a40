package dev.catchup.integration;

import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static dev.catchup.agent.AgentGroup.isVerifiedTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.AgentGroup;
import dev.catchup.config.AuditConfig;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.protocol.v1.ShardStatusProto;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy is ten minutes behind a topic that has written each of its keys again many times. */
class KafkaHistoryTest extends RealStoreTestBase {
  private static final int SHARD = 0;
  private static final int KEY_COUNT = 10;
  private static final long WATERMARK = KEY_COUNT - 1;
  private static final Duration BACKLOG_AGE = Duration.ofMinutes(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** More than a checkpoint saves of entries that no copy needs. */
  private static final int BACKLOG_ENTRY_COUNT = 70_000;

  private Pipeline pipeline;
  private AgentGroup agents;
  private long head;

  @BeforeEach
  void startWithLaggingCopy() throws Exception {
    pipeline = createPipeline(StoreKind.ROCKSDB);
    agents = pipeline.agents;
    agents.audit =
        new AuditConfig(
            Duration.ofMillis(100), Duration.ofSeconds(10), Duration.ofSeconds(2), 1 << 26);
    agents.gapTimeout = Duration.ofSeconds(1);
    pipeline.replicateRecords(KEY_COUNT);
    agents.startAgents();
    pipeline.waitUntilVerified();
    SOURCE_AGENTS.forEach(this::waitForRequiredPosition);
    // Without a running agent, the entries keep the age of their timestamps.
    agents.stopAgents();
    head = pipeline.commitBacklog(SHARD, KEY_COUNT, BACKLOG_ENTRY_COUNT, BACKLOG_AGE);
    agents.startAgents();
    SOURCE_AGENTS.forEach(this::waitForHead);
  }

  @AfterEach
  void closePipeline() throws Exception {
    pipeline.close();
  }

  @Test
  void judgesCopyThroughRollingRestartAndCrashOfBothAgents() throws Exception {
    for (String agent : SOURCE_AGENTS) {
      // A trim drops what lies below the copy, and must drop nothing above it.
      await()
          .atMost(TIMEOUT)
          .until(() -> agents.describeShard(agent, SHARD).getHistoryFloor() >= WATERMARK);
    }
    Map<Path, byte[]> checkpoints = new HashMap<>();
    for (String agent : SOURCE_AGENTS) {
      agents.stopAgent(agent);
      assertCopyIsLagging();
      Path file = agents.getCheckpointDirectory(agent).resolve("source-" + SHARD);
      checkpoints.put(file, Files.readAllBytes(file));
      agents.startAgent(agent);
      waitForHead(agent);
    }
    assertCopyIsLagging();

    // A crash leaves an earlier checkpoint than the final one.
    SOURCE_AGENTS.forEach(agents::stopAgent);
    for (Map.Entry<Path, byte[]> checkpoint : checkpoints.entrySet()) {
      Files.write(checkpoint.getKey(), checkpoint.getValue());
    }
    for (String agent : SOURCE_AGENTS) {
      agents.startAgent(agent);
    }

    assertCopyIsLagging();
    assertLostRecordIsNamed();
  }

  @Test
  void judgesCopyOfTrimmedTopicThroughLossOfEachDiskInTurn() throws Exception {
    pipeline.trimLog(SHARD, head - KEY_COUNT);

    for (String agent : SOURCE_AGENTS) {
      agents.stopAgent(agent);
      agents.deleteCheckpoints(agent);
      assertCopyIsLagging();
      agents.startAgent(agent);
      // Its first state is already complete, so it has not read the trimmed log.
      assertThat(waitForHead(agent).getFirstPosition()).isZero();
    }

    agents.stopAgent(SOURCE_AGENTS.getFirst());
    assertCopyIsLagging();
    assertLostRecordIsNamed();
  }

  private ShardStatusProto waitForHead(String agent) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> agents.describeShard(agent, SHARD),
            status ->
                status.getPhase() == ShardStatusProto.Phase.FOLLOWING && status.getHead() == head);
  }

  private void waitForRequiredPosition(String agent) {
    await()
        .atMost(TIMEOUT)
        .until(() -> agents.describeShard(agent, SHARD).containsRequiredPositions(AgentGroup.VIEW));
  }

  /** Writes one entry, so that the result is that of a new round. */
  private void assertCopyIsLagging() throws Exception {
    head = pipeline.commitBacklog(SHARD, KEY_COUNT, 1, Duration.ZERO);
    AuditResult result =
        agents
            .waitForReport(
                SHARD,
                isVerifiedTo(WATERMARK).and(report -> report.result().progress().head() == head))
            .result();
    assertThat(result.problem()).isNull();
    assertThat(result.progress().lag().millis()).isGreaterThanOrEqualTo(BACKLOG_AGE.toMillis());
  }

  private void assertLostRecordIsNamed() throws Exception {
    String key = Pipeline.createRecord(SHARD, 3).key();
    pipeline.store.deleteRecord(SHARD, key);

    List<GapGroup> gaps = agents.waitForFinding(SHARD).result().gaps().groups();

    assertThat(gaps).hasSize(1);
    assertThat(gaps.getFirst().firstKey().name()).isEqualTo(key);
    assertThat(gaps.getFirst().fromPosition()).isEqualTo(3);
  }
}
