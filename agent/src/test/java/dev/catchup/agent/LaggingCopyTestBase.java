package dev.catchup.agent;

import static dev.catchup.agent.AgentGroup.COPY_AGENT;
import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static dev.catchup.agent.AgentGroup.isVerifiedTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.config.AuditConfig;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Projection;
import dev.catchup.spi.FieldType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * A copy of shard 0 that stops at {@link #WATERMARK}, while the source writes every key again. Only
 * a continuous history can then tell an intact copy from a damaged one.
 */
abstract class LaggingCopyTestBase {
  static final int KEY_COUNT = 10;
  static final long WATERMARK = KEY_COUNT - 1;
  static final String FIRST_AGENT = SOURCE_AGENTS.get(0);
  static final String SECOND_AGENT = SOURCE_AGENTS.get(1);
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  final ExpiringSource source = new ExpiringSource();
  final InMemoryCopy copy = new InMemoryCopy();
  AgentGroup agents;

  @BeforeEach
  void createAgents(@TempDir Path directory) {
    agents = new AgentGroup(directory, source, copy, projectField("value", FieldType.INTEGER));
    agents.audit =
        new AuditConfig(
            Duration.ofMillis(100), Duration.ofSeconds(10), Duration.ofMillis(500), 1 << 26);
    agents.gapTimeout = Duration.ofSeconds(1);
  }

  @AfterEach
  void closeAgents() {
    agents.close();
  }

  static Projection projectField(String name, FieldType type) {
    return new Projection(null, null, List.of(new FieldDeclaration(name, type)));
  }

  static String formatDocument(long position) {
    return "{\"value\": %d, \"title\": \"title-%1$d\"}".formatted(position);
  }

  /** Starts the agents on an empty source, and replicates one version of each key. */
  void startWithLaggingCopy() throws IOException {
    agents.startAgents();
    SOURCE_AGENTS.forEach(this::waitForHead);
    writeEntries(KEY_COUNT);
    replicateEntries(copy, WATERMARK);
    agents.waitForReport(0, isVerifiedTo(WATERMARK));
    writeEntries(2 * KEY_COUNT);
    SOURCE_AGENTS.forEach(this::waitForHead);
    source.rebuildCount.set(0);
  }

  void writeEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      long position = source.getHead() + 1;
      source.appendEntry("key-" + position % KEY_COUNT, formatDocument(position));
    }
  }

  static void replicateEntries(InMemoryCopy target, long watermark) {
    for (long position = watermark - KEY_COUNT + 1; position <= watermark; position++) {
      target.putRecord(0, "key-" + position % KEY_COUNT, formatDocument(position), position);
    }
    target.setWatermark(0, watermark);
  }

  /** Waits until the agent's reader has delivered every entry. */
  void waitForHead(String agent) {
    await()
        .atMost(TIMEOUT)
        .until(() -> source.headsByReader.getOrDefault("test." + agent, -2L) == source.getHead());
  }

  /** Writes meanwhile, so that the agent's checkpoint is behind the head when it starts. */
  void restartAgent(String agent, boolean losesDisk) throws IOException {
    agents.stopAgent(agent);
    if (losesDisk) {
      agents.deleteCheckpoints(agent);
    }
    writeEntries(KEY_COUNT);
    agents.startAgent(agent);
    waitForHead(agent);
  }

  void reloadAgents() {
    SOURCE_AGENTS.forEach(agents::reloadAgent);
    agents.reloadAgent(COPY_AGENT);
  }

  /** Matches a report of a round against the present head, which proves a copy intact. */
  Predicate<ViewShardReport> isIntactAt(long watermark) {
    long head = source.getHead();
    return isVerifiedTo(watermark)
        .and(
            report ->
                report.result().progress().head() == head && report.result().problem() == null);
  }

  /** Asserts that the copy is only lagging, and that a lost record is named at its position. */
  void assertCopyIsDecidable() {
    writeEntries(KEY_COUNT);
    assertThat(agents.waitForReport(0, isIntactAt(WATERMARK)).result().progress().lag().millis())
        .isPositive();

    copy.deleteRecord(0, "key-3");

    List<GapGroup> gaps = agents.waitForFinding(0).result().gaps().groups();
    assertThat(gaps).hasSize(1);
    assertThat(gaps.getFirst().firstKey().name()).isEqualTo("key-3");
    assertThat(gaps.getFirst().fromPosition()).isEqualTo(3);
  }
}
