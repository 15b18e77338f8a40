package dev.catchup.connector.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Follows every shard of an index, and starts again when one of them is replaced or damaged. */
final class IndexReader implements CopyReader {
  private final OpenSearchConnector.IndexCopy copy;
  private final RestClient client;
  private final RowEmitter emitter;
  private volatile List<ShardFollower> followers = List.of();

  /** The followers whose documents the scrub found to differ from the index. */
  private volatile List<ShardFollower> outdatedFollowers = List.of();

  private @Nullable ScrubPass scrubPass;
  private Duration reorderingWindow = Duration.ZERO;

  IndexReader(OpenSearchConnector.IndexCopy copy, Set<Integer> shards, RowHasher hasher)
      throws IOException {
    this.copy = copy;
    client = new RestClient(copy.endpoint());
    emitter = new RowEmitter(shards, hasher, copy.format().positionField());
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    try {
      readShards(sink);
    } catch (JacksonException e) {
      throw new IOException(
          "unexpected response from " + copy.endpoint() + ": " + e.getMessage(), e);
    }
  }

  @Override
  public boolean hasReadWritesBefore(long nanos) {
    return followers.stream().allMatch(follower -> follower.hasReadWritesBefore(nanos));
  }

  @Override
  public Duration getReorderingWindow() {
    return reorderingWindow;
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    List<ShardFollower> currentFollowers = followers;
    if (currentFollowers.isEmpty()) {
      throw new IOException("index " + copy.index() + " has not been read yet");
    }
    if (scrubPass == null || scrubPass.isPassOver(currentFollowers)) {
      scrubPass = new ScrubPass(client, copy.format(), currentFollowers);
    }
    ScrubStep step = scrubPass.scrubDocuments(maxByteCount);
    if (scrubPass.hasConflict()) {
      outdatedFollowers = currentFollowers;
    }
    return step;
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    for (ShardFollower follower : followers) {
      try (ShardSnapshot snapshot = openSnapshot(follower)) {
        snapshot.scanDocuments(
            List.of(SeqNoRange.ALL),
            document -> {
              if (document.sourceShard() == shard) {
                consumer.accept(document.id().getBytes(UTF_8));
              }
              return true;
            });
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private void readShards(CopySink sink) throws IOException {
    long startNanos = System.nanoTime();
    IndexSettings settings = IndexSettings.fetchSettings(client, copy.index());
    reorderingWindow = settings.computeReorderingWindow();
    List<ShardStats> stats = ShardStats.fetchAll(client, settings, copy.replica());
    List<ShardFollower> nextFollowers = followers;
    if (!canContinue(stats)) {
      emitter.resetShards(sink);
      followers = List.of();
      outdatedFollowers = List.of();
      nextFollowers = stats.stream().map(shard -> new ShardFollower(shard, emitter)).toList();
    }
    for (int shard = 0; shard < stats.size(); shard++) {
      ShardFollower follower = nextFollowers.get(shard);
      try (ShardSnapshot snapshot = openSnapshot(follower)) {
        follower.readChanges(snapshot, sink);
      }
      follower.recordStats(startNanos, stats.get(shard), settings.refreshInterval());
    }
    // Published last, so that no scrub pass ends over a partly read index.
    followers = nextFollowers;
  }

  private boolean canContinue(List<ShardStats> stats) {
    return stats.size() == followers.size()
        && !followers.equals(outdatedFollowers)
        && IntStream.range(0, stats.size())
            .allMatch(shard -> stats.get(shard).isSuccessorOf(followers.get(shard).getStats()));
  }

  private ShardSnapshot openSnapshot(ShardFollower follower) throws IOException {
    return new ShardSnapshot(client, follower.getStats().replica(), copy.format());
  }
}
