package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.InMemoryCopy;
import dev.catchup.agent.InMemorySource;
import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.ThreadEventLoop;
import dev.catchup.config.Address;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.AuditConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.CopyConfig;
import dev.catchup.config.ShardSet;
import dev.catchup.config.SourceConfig;
import dev.catchup.config.ViewConfig;
import dev.catchup.config.WatermarkMode;
import dev.catchup.core.source.RequiredPositions.Report;
import dev.catchup.core.source.SourceShard;
import dev.catchup.projection.Projection;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.TablePatterns;
import dev.catchup.spi.source.Head;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTrimmerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long MAX_BYTE_COUNT = 1 << 26;

  private final AtomicLong maxByteCount = new AtomicLong(MAX_BYTE_COUNT);
  private final ShardHandle shard =
      new ShardHandle(
          ShardId.of(0),
          new ThreadEventLoop("test", Duration.ZERO),
          ShardContext.createDefault(Runnable::run));

  @Test
  void keepsHistoryForCopyWithoutReportUntilSizeLimit(@TempDir Path directory) {
    ProjectionLayout layout =
        ProjectionLayout.createLayout(
            List.of(Projection.WHOLE_DOCUMENT), 1, directory, () -> MAX_BYTE_COUNT);
    shard.run(state -> state.beginHistory(new SourceShard("history", 0, 1, layout.pool())));
    appendEntries(0, 9);

    try (HistoryTrimmer trimmer =
        new HistoryTrimmer(List.of(shard), () -> layout, this::createAudit)) {
      trimmer.setCopiedViews(Map.of(shard, Set.of("view")));
      trimmer.start();
      await().atMost(TIMEOUT).until(() -> getRequiredPosition() == Positions.BEFORE_FIRST);
      waitForFloor(Positions.BEFORE_FIRST);

      maxByteCount.set(1);
      waitForFloor(9);
      maxByteCount.set(MAX_BYTE_COUNT);
      appendEntries(10, 19);
      waitForFloor(19);
    }
  }

  @Test
  void releasesHistoryOfSilentCopyOnlyAfterSizeLimitHasPassedIt(@TempDir Path directory) {
    ProjectionLayout layout =
        ProjectionLayout.createLayout(
            List.of(Projection.WHOLE_DOCUMENT), 1, directory, () -> MAX_BYTE_COUNT);
    shard.run(state -> state.beginHistory(new SourceShard("history", 0, 1, layout.pool())));
    appendEntries(0, 9);
    shard.run(
        state ->
            state
                .getRequiredPositions()
                .addReport("view", new Report(4, System.nanoTime() - TIMEOUT.toNanos())));
    try (HistoryTrimmer trimmer =
        new HistoryTrimmer(List.of(shard), () -> layout, this::createAudit)) {
      trimmer.setViewNames(Set.of("view"));
      trimmer.start();
      waitForFloor(4);
      assertThat(getRequiredPosition()).isEqualTo(4);

      maxByteCount.set(1);
      waitForFloor(9);
      maxByteCount.set(MAX_BYTE_COUNT);
      appendEntries(10, 19);

      waitForFloor(19);
    }
  }

  @Test
  void releasesTheFilesOfDroppedHistory(@TempDir Path directory) {
    ProjectionLayout layout =
        ProjectionLayout.createLayout(List.of(Projection.WHOLE_DOCUMENT), 1, directory, () -> 1);
    shard.run(state -> state.beginHistory(new SourceShard("history", 0, 1, layout.pool())));
    appendEntries(0, 9);
    assertThat(layout.historyFile().allocateExtent()).isEmpty();

    try (HistoryTrimmer trimmer =
        new HistoryTrimmer(List.of(shard), () -> layout, this::createAudit)) {
      trimmer.start();
      await().atMost(TIMEOUT).until(() -> layout.historyFile().allocateExtent().isPresent());
    }
  }

  /** A view that never reports on a table would keep that table's history until the size limit. */
  @Test
  void expectsNoReportOnTableThatViewLeavesOut() {
    ShardSet numbers = ShardSet.ofCount(1);
    TablePatterns users = new TablePatterns(List.of("users"), new TreeMap<>(), List.of(), "public");
    ViewConfig view =
        new ViewConfig(
            "view",
            numbers,
            Projection.WHOLE_DOCUMENT,
            WatermarkMode.CONTIGUOUS,
            TIMEOUT,
            TIMEOUT,
            TIMEOUT,
            Optional.of(users));
    Address address = new Address("127.0.0.1", 1);
    CopyConfig copy = new CopyConfig("view", numbers, "memory", null, new InMemoryCopy(), "");
    ClusterConfig cluster =
        new ClusterConfig(
            "test",
            1,
            createAudit(),
            List.of(),
            new SourceConfig("memory", 1, 1, new InMemorySource(), ""),
            List.of(view),
            List.of(new AgentConfig("a", address, address, Path.of("a"), true, 1, List.of(copy))));
    List<ShardHandle> tables =
        Stream.of("users", "orders")
            .map(
                name ->
                    new ManualLoop()
                        .createShard(new ShardId(name, 0), Environment.SYSTEM)
                        .getHandle())
            .toList();

    assertThat(HistoryTrimmer.listCopiedViews(cluster, tables))
        .isEqualTo(Map.of(tables.getFirst(), Set.of("view")));
  }

  private AuditConfig createAudit() {
    return new AuditConfig(TIMEOUT, TIMEOUT, Duration.ofMillis(10), maxByteCount.get());
  }

  private void appendEntries(int firstPosition, int lastPosition) {
    shard.run(state -> appendEntries(state, firstPosition, lastPosition));
  }

  private long getRequiredPosition() {
    return shard.call(state -> state.getRounds().getRequiredPosition());
  }

  private static void appendEntries(ShardState shard, int firstPosition, int lastPosition) {
    for (int position = firstPosition; position <= lastPosition; position++) {
      shard.appendEntry(
          position,
          new KeyId(position + 1, position),
          new byte[1],
          new long[] {1},
          System.currentTimeMillis() - TIMEOUT.toMillis());
    }
    shard.acceptHead(new Head(lastPosition, System.nanoTime(), "", List.of()));
  }

  private void waitForFloor(long position) {
    await()
        .atMost(TIMEOUT)
        .until(() -> shard.call(state -> state.getRecords().getHistoryFloor()) == position);
  }
}
