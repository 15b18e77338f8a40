package dev.catchup.connector.opensearch.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.opensearch.document.DocumentFormat;
import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.IndexSettings;
import dev.catchup.connector.opensearch.metadata.IndexState;
import dev.catchup.connector.opensearch.metadata.ReorderingWindow;
import dev.catchup.connector.opensearch.search.ConcurrentTasks;
import dev.catchup.connector.opensearch.search.SearchScope;
import dev.catchup.connector.opensearch.search.SnapshotFactory;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.SourceSchema;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Follows every searched shard of the indexes behind one name, while they come and go. */
public final class IndexReader implements CopyReader {
  private interface Operation<T> {
    T run() throws IOException;
  }

  private record ShardRead(ShardFollower follower, IndexState state) {}

  /** Rounds wait for a checkpoint, about a second per million rows. A larger index has none. */
  private static final long MAX_SAVED_ROW_COUNT = 3_000_000;

  private final IndexOptions options;
  private final RestClient client;
  private final RowEmitter emitter;
  private final SnapshotFactory snapshots;
  private final SnapshotFactory scrubSnapshots;
  private final ReorderingWindow windowSource;
  private final LocalFiles localFiles;
  private final Set<Integer> sourceShards;
  private final Map<String, ShardFollower> shardsByHistoryId = new HashMap<>();
  private volatile List<ShardFollower> shards = List.of();
  private @Nullable SourceSchema sourceSchema;
  private @Nullable SavedIndex checkpoint;
  private boolean isLastReadComplete;
  private boolean hasSwitchedStorage;
  private Duration reorderingWindow = Duration.ZERO;
  private @Nullable ScrubPass scrubPass;

  /** With a {@code checkpoint}, the sink of the first read has the rows that it had then. */
  public IndexReader(
      IndexOptions options,
      Set<Integer> sourceShards,
      RowHasher hasher,
      @Nullable SavedIndex checkpoint)
      throws IOException {
    this.options = options;
    this.checkpoint = checkpoint;
    this.sourceShards = Set.copyOf(sourceShards);
    client = new RestClient(options.endpoint());
    emitter = new RowEmitter(sourceShards, hasher, options.format().positionField());
    snapshots = new SnapshotFactory(client, options.maxSearchCount());
    scrubSnapshots = new SnapshotFactory(client, options.maxSearchCount());
    localFiles = new LocalFiles(options.dataPath());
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
    } finally {
      hasSwitchedStorage = false;
      shards.forEach(shard -> hasSwitchedStorage |= shard.takeNewReplicaFlag());
    }
    emitter.reportMismatches(sink);
  }

  @Override
  public void setSourceSchema(SourceSchema schema) {
    sourceSchema = schema;
  }

  @Override
  public boolean hasReadWritesBefore(long nanos) {
    return isLastReadComplete
        && listReplicas().stream()
            .allMatch(replica -> replica.getRefreshTracker().areWritesSearchableBefore(nanos));
  }

  @Override
  public boolean hasSwitchedStorage() {
    return hasSwitchedStorage;
  }

  @Override
  public Duration getReorderingWindow() {
    return reorderingWindow;
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    if (scrubPass == null || scrubPass.isComplete()) {
      scrubPass = new ScrubPass(scrubSnapshots, localFiles, shards);
    }
    ScrubPass pass = scrubPass;
    return runChecked(() -> pass.scrubStorage(maxByteCount));
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    for (ShardFollower follower : shards) {
      follower.listKeys(findStoredShard(shard), id -> consumer.accept(id.getBytes(UTF_8)));
    }
  }

  @Override
  public List<RowFields> readRecord(int shard, byte[] key) throws IOException {
    List<RowFields> rows = new ArrayList<>();
    for (ShardFollower follower : shards) {
      rows.addAll(
          runChecked(() -> follower.readRecord(findStoredShard(shard), new String(key, UTF_8))));
    }
    return rows;
  }

  @Override
  public void writeCheckpoint(DataOutput output) throws IOException {
    if (listReplicas().stream()
            .mapToLong(replica -> replica.getTable().getSummary().documentCount())
            .sum()
        > MAX_SAVED_ROW_COUNT) {
      return;
    }
    Map<String, SavedIndex.SavedShard> savedShards = new HashMap<>();
    shardsByHistoryId.forEach((historyId, shard) -> savedShards.put(historyId, shard.saveState()));
    new SavedIndex(savedShards).writeIndex(output);
  }

  @Override
  public void close() {
    snapshots.close();
    scrubSnapshots.close();
    client.close();
  }

  private boolean readShards(CopySink sink) throws IOException {
    DocumentFormat format = options.format().bindToSource(sourceShards, sourceSchema);
    List<IndexSettings> indexes = options.fetchCheckedSettings(client, sourceShards);
    reorderingWindow = windowSource.fetchWindow(indexes);
    Map<String, ShardRead> reads = new LinkedHashMap<>();
    for (IndexSettings settings : indexes) {
      IndexState state = new IndexState(client, settings, options.replicaNumber());
      for (int shard : settings.searchedShards()) {
        String historyId =
            Hashing.xxh3_128()
                .hashCharsTo128Bits(
                    state.formatHistoryId(shard)
                        + format.layout().getKeyNames()
                        + format.sourceShardCount())
                .toString();
        ShardFollower follower = shardsByHistoryId.get(historyId);
        reads.put(
            historyId,
            new ShardRead(
                follower != null
                    ? follower
                    : new ShardFollower(
                        shard, new SearchScope(settings, format), emitter, snapshots),
                state));
      }
    }
    restoreFollowers(reads);
    replaceFollowers(reads, sink);
    ConcurrentTasks.runTasks(
        List.copyOf(reads.values()),
        options.maxSearchCount(),
        read -> {
          read.follower().readReplicas(read.state());
          return read;
        },
        _ -> {});
    for (ShardRead read : reads.values()) {
      read.follower().emitRows(read.state(), sink);
    }
    boolean hasUnreadReplica = shards.stream().anyMatch(ShardFollower::hasUnreadReplica);
    sourceShards.forEach(shard -> sink.setUnreadReplica(shard, hasUnreadReplica));
    localFiles.checkFiles(listReplicas());
    return true;
  }

  /** A checkpoint with a shard that is gone is dropped, so that the sink is reset. */
  private void restoreFollowers(Map<String, ShardRead> reads) {
    if (checkpoint != null && reads.keySet().containsAll(checkpoint.shardsByHistoryId().keySet())) {
      checkpoint
          .shardsByHistoryId()
          .forEach(
              (historyId, saved) -> {
                ShardFollower follower = requireNonNull(reads.get(historyId)).follower();
                follower.restoreState(saved, options.dataPath() == null);
                shardsByHistoryId.put(historyId, follower);
              });
    }
    checkpoint = null;
  }

  private void replaceFollowers(Map<String, ShardRead> reads, CopySink sink) {
    if (Collections.disjoint(reads.keySet(), shardsByHistoryId.keySet())) {
      listReplicas().forEach(ReplicaFollower::markRetired);
      emitter.resetShards(sink);
    } else {
      shardsByHistoryId.keySet().removeAll(reads.keySet());
      shardsByHistoryId.values().forEach(shard -> shard.deleteRows(sink));
    }
    shardsByHistoryId.clear();
    reads.forEach((historyId, read) -> shardsByHistoryId.put(historyId, read.follower()));
    shards = reads.values().stream().map(ShardRead::follower).toList();
  }

  private int findStoredShard(int shard) {
    return options.format().hasSourceShards() ? shard : Collections.min(sourceShards);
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
