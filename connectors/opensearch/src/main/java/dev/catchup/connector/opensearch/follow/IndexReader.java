package dev.catchup.connector.opensearch.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.IndexSettings;
import dev.catchup.connector.opensearch.metadata.IndexState;
import dev.catchup.connector.opensearch.metadata.ReorderingWindow;
import dev.catchup.connector.opensearch.search.SnapshotFactory;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Follows every shard of an index, and starts again only if the index is replaced or restored. */
public final class IndexReader implements CopyReader {
  private interface Operation<T> {
    T run() throws IOException;
  }

  private final IndexOptions options;
  private final RestClient client;
  private final RowEmitter emitter;
  private final SnapshotFactory snapshots;
  private final SnapshotFactory scrubSnapshots;
  private final ReorderingWindow windowSource;
  private volatile List<ShardFollower> shards = List.of();
  private List<String> historyIds = List.of();
  private boolean isLastReadComplete;
  private Duration reorderingWindow = Duration.ZERO;
  private @Nullable ScrubPass scrubPass;

  public IndexReader(IndexOptions options, Set<Integer> sourceShards, RowHasher hasher)
      throws IOException {
    this.options = options;
    client = new RestClient(options.endpoint());
    emitter = new RowEmitter(sourceShards, hasher, options.format().positionField());
    snapshots = new SnapshotFactory(client, options.format());
    scrubSnapshots = new SnapshotFactory(client, options.format());
    windowSource = new ReorderingWindow(client);
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    isLastReadComplete = false;
    try {
      isLastReadComplete = runChecked(() -> readShards(sink));
    } catch (IOException e) {
      if (shards.isEmpty() || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      // An exception would close this reader, and make the next one read every document again.
      emitter.reportFailure(e, sink);
      return;
    }
    emitter.reportMismatches(sink);
  }

  @Override
  public boolean hasReadWritesBefore(long nanos) {
    return isLastReadComplete
        && listReplicas().stream()
            .allMatch(replica -> replica.getRefreshTracker().areWritesSearchableBefore(nanos));
  }

  @Override
  public Duration getReorderingWindow() {
    return reorderingWindow;
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    if (scrubPass == null || scrubPass.isComplete()) {
      scrubPass = new ScrubPass(scrubSnapshots, listReplicas());
    }
    ScrubPass pass = scrubPass;
    return runChecked(() -> pass.scrubDocuments(maxByteCount));
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    for (ShardFollower follower : shards) {
      follower.listKeys(shard, id -> consumer.accept(id.getBytes(UTF_8)));
    }
  }

  @Override
  public List<RowFields> readRecord(int shard, byte[] key) throws IOException {
    List<RowFields> rows = new ArrayList<>();
    for (ShardFollower follower : shards) {
      rows.addAll(runChecked(() -> follower.readRecord(shard, new String(key, UTF_8))));
    }
    return rows;
  }

  @Override
  public void close() {
    snapshots.close();
    scrubSnapshots.close();
    client.close();
  }

  private boolean readShards(CopySink sink) throws IOException {
    IndexSettings settings = options.fetchCheckedSettings(client);
    snapshots.setMaxHitCount(settings.maxHitCount());
    scrubSnapshots.setMaxHitCount(settings.maxHitCount());
    reorderingWindow = windowSource.fetchWindow(settings);
    IndexState state = new IndexState(client, settings, options.replicaNumber());
    if (!state.listHistoryIds().equals(historyIds)) {
      historyIds = state.listHistoryIds();
      listReplicas().forEach(ReplicaFollower::markRetired);
      emitter.resetShards(sink);
      shards =
          IntStream.range(0, settings.shardCount())
              .mapToObj(shard -> new ShardFollower(shard, emitter, snapshots))
              .toList();
    }
    for (ShardFollower shard : shards) {
      shard.readReplicas(state);
    }
    for (ShardFollower shard : shards) {
      shard.emitRows(state, sink);
    }
    return true;
  }

  private List<ReplicaFollower> listReplicas() {
    return shards.stream().flatMap(shard -> shard.getReplicas().stream()).toList();
  }

  private <T> T runChecked(Operation<T> operation) throws IOException {
    try {
      return operation.run();
    } catch (JacksonException e) {
      throw new IOException(
          "unexpected response from " + options.endpoint() + ": " + e.getMessage(), e);
    }
  }
}
