package dev.catchup.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.projection.Projection;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CompactionProbe;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A compacted log whose lookups are slow. The copy has skipped keys that were written again. */
class CompactionLookupTest implements Source {
  private static final String DOCUMENT = "{\"value\": 1}";
  private static final int SKIP_COUNT = 2_000;

  private final InMemorySource source = new InMemorySource();
  private final InMemoryCopy copy = new InMemoryCopy();
  private final CountDownLatch answerPermit = new CountDownLatch(1);
  private final List<long[]> lookups = new CopyOnWriteArrayList<>();

  private final class Reader implements SourceReader, CompactionProbe {
    private final SourceReader delegate;
    private Set<ShardId> shardsWithoutPolicy;

    Reader(SourceReader delegate, Set<ShardId> shards) {
      this.delegate = delegate;
      shardsWithoutPolicy = shards;
    }

    @Override
    public void poll(SourceBatch batch, Duration maxWait, Duration readTimeout) throws IOException {
      delegate.poll(batch, maxWait, readTimeout);
      shardsWithoutPolicy.forEach(
          shard -> batch.getShard(shard).addEvent(new SourceEvent.CompactionPolicy(Duration.ZERO)));
      shardsWithoutPolicy = Set.of();
    }

    @Override
    public long[] findRemovedPositions(ShardId shard, long[] positions) throws IOException {
      lookups.add(positions);
      try {
        answerPermit.await();
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
      return new long[0];
    }

    @Override
    public void close() {}
  }

  @Override
  public SourceReader openReader(
      String name, Set<ShardId> shards, Map<ShardId, ResumePoint> points) {
    return new Reader(source.openReader(name, shards, points), shards);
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
  void readsHeadsDuringALookupAndAsksForNeighborsTogether(@TempDir Path directory)
      throws IOException {
    try (AgentGroup agents = new AgentGroup(directory, this, copy, Projection.WHOLE_DOCUMENT)) {
      for (int shard = 0; shard < AgentGroup.SHARD_COUNT; shard++) {
        copy.putRecord(shard, "first", DOCUMENT, source.appendEntry(shard, "first", DOCUMENT));
        copy.setWatermark(shard, 0);
      }
      agents.gapTimeout = Duration.ofSeconds(3);
      agents.startAgents();
      agents.waitUntilVerified(0);
      for (int number = 0; number < 2 * SKIP_COUNT; number++) {
        source.appendEntry(0, "key-" + number % SKIP_COUNT, "{\"value\": " + number + "}");
      }
      copy.setWatermark(0, SKIP_COUNT);
      await().until(() -> !lookups.isEmpty());

      long head = source.appendEntry(0, "last", DOCUMENT);
      AgentGroup.SOURCE_AGENTS.forEach(
          name -> await().until(() -> agents.describeShard(name, 0).getHead() == head));
      answerPermit.countDown();

      agents.waitForFinding(0);
      assertThat(lookups).anyMatch(positions -> positions.length > SKIP_COUNT / 4);
    }
  }
}
