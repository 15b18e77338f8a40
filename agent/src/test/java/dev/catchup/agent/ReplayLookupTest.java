package dev.catchup.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.projection.Projection;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.RetainedLogLookup;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history lacks the first entries of a log whose first lookup fails. */
class ReplayLookupTest implements Source, RetainedLogLookup {
  private static final String OLD_DOCUMENT = "{\"value\": 1}";
  private static final String DOCUMENT = "{\"value\": 2}";
  private static final long HEAD = 2;

  private final InMemorySource source = new InMemorySource();
  private final InMemoryCopy copy = new InMemoryCopy();
  private final AtomicInteger readCount = new AtomicInteger();
  private final AtomicInteger openReaderCount = new AtomicInteger();

  @Override
  public SourceReader openReader(
      String name, Set<ShardId> shards, Map<ShardId, ResumePoint> points) {
    SourceReader delegate = source.openReader(name, shards, points);
    return new SourceReader() {
      private Set<ShardId> shardsWithHistory = shards;

      @Override
      public void poll(SourceBatch batch, Duration maxWait, Duration readTimeout)
          throws IOException {
        delegate.poll(batch, maxWait, readTimeout);
        shardsWithHistory.forEach(
            shard -> batch.getShard(shard).addEvent(new SourceEvent.Compaction(HEAD)));
        shardsWithHistory = Set.of();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Reader openLogReader() {
    openReaderCount.incrementAndGet();
    return new Reader() {
      @Override
      public Page readPage(ShardId shard, long fromPosition, long toPosition) throws IOException {
        if (readCount.getAndIncrement() == 0) {
          throw new IOException("connection refused");
        }
        SourceEntry entry =
            new SourceEntry(0, "replayed".getBytes(UTF_8), OLD_DOCUMENT.getBytes(UTF_8), 0);
        return new Page(List.of(entry), toPosition, false);
      }

      @Override
      public void close() {
        openReaderCount.decrementAndGet();
      }
    };
  }

  @Override
  public boolean overwritesKeysAcrossShards() {
    return false;
  }

  @Override
  public boolean hasSameDocumentForm(ResumePoint first, ResumePoint second) {
    return true;
  }

  @Test
  void listsOnlyTheRecordThatTheLogDoesNotExplain(@TempDir Path directory) throws IOException {
    copy.storesWatermarks = false;
    try (AgentGroup agents = new AgentGroup(directory, this, copy, Projection.WHOLE_DOCUMENT)) {
      for (int shard = 0; shard < AgentGroup.SHARD_COUNT; shard++) {
        source.appendEntry(shard, "replayed", OLD_DOCUMENT);
        for (String key : List.of("replayed", "corrupt")) {
          source.appendEntry(shard, key, DOCUMENT);
          copy.putRecord(shard, key, DOCUMENT, Positions.NONE);
        }
      }
      agents.gapTimeout = Duration.ofMinutes(10);
      agents.startAgents();
      agents.waitUntilVerified(HEAD);

      copy.putRecord(0, "replayed", OLD_DOCUMENT, Positions.NONE);
      copy.putRecord(0, "corrupt", OLD_DOCUMENT, Positions.NONE);

      agents.waitForReport(
          0,
          report ->
              report.result() != null
                  && report.result().gaps().groups().stream()
                      .map(group -> group.firstKey().name())
                      .toList()
                      .equals(List.of("corrupt")));
      assertThat(readCount).hasValueGreaterThan(1);
      await().until(() -> openReaderCount.get() == 0);
    }
  }
}
