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
import dev.catchup.connector.support.file.ScrubQueue;
import dev.catchup.connector.support.pacing.Polling;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableCopy;
import dev.catchup.spi.copy.SchemaDependent;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.Visibility;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Follows every searched shard of the indexes behind one name, while they come and go. */
public final class IndexReader
    implements CopyReader, Scrub, KeyListing, RecordLookup, SchemaDependent, ResumableCopy.Reader {
  private interface Operation<T> {
    T run() throws IOException;
  }

  private record ShardRead(ShardFollower follower, IndexState state) {}

  /** Rounds wait for a checkpoint, about a second per million rows. A larger index has none. */
  private static final long MAX_SAVED_ROW_COUNT = 3_000_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final IndexOptions options;
  private final RestClient client;
  private final RowEmitter emitter;
  private final SnapshotFactory snapshots;
  private final SnapshotFactory scrubSnapshots;
  private final ReorderingWindow windowSource;
  private final LocalFiles localFiles;
  private final ScrubQueue scrubQueue;
  private final Set<Integer> sourceShards;
  private final Map<String, ShardFollower> shardsByHistoryId = new HashMap<>();
  private volatile List<ShardFollower> shards = List.of();
  private @Nullable SourceSchema sourceSchema;
  private @Nullable SavedIndex checkpoint;

  private Duration reorderingWindow = Duration.ZERO;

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
    localFiles = new LocalFiles(options.dataPath(), options.endpoint().dialect());
    windowSource = new ReorderingWindow(client);
    scrubQueue =
        new ScrubQueue(() -> ReplicaScrub.planPass(client, scrubSnapshots, localFiles, shards));
  }

  @Override
  public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
    return Polling.pollCopy(batch, maxWait, POLL_INTERVAL, () -> readChanges(batch));
  }

  @Override
  public void setSourceSchemas(Map<ShardId, SourceSchema> schemas) {
    sourceSchema = SourceSchema.mergeSchemas(schemas.values());
  }

  @Override
  public Step scrubStorage(long maxByteCount) throws IOException {
    Step step = runChecked(() -> scrubQueue.scrubStorage(maxByteCount));
    return step.isPassComplete()
        ? new Step(
            step.readByteCount(),
            step.passByteCount(),
            true,
            ReplicaScrub.describeCoverage(localFiles, listReplicas()))
        : step;
  }

  @Override
  public Duration estimateRescanDuration(long recordCount) {
    return Duration.ZERO;
  }

  @Override
  public void listKeys(ShardId shard, Consumer<byte[]> consumer) throws IOException {
    for (ShardFollower follower : shards) {
      follower.listKeys(findStoredShard(shard), id -> consumer.accept(id.getBytes(UTF_8)));
    }
  }

  @Override
  public List<RowFields> readRecord(ShardId shard, byte[] key) throws IOException {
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

  private Visibility readChanges(CopyBatch batch) throws IOException {
    OptionalLong searchableNanos = OptionalLong.empty();
    try {
      searchableNanos = runChecked(() -> readShards(batch));
      emitter.reportMismatches(batch);
    } catch (IOException e) {
      if (shards.isEmpty() || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      // An exception would close this reader, and make the next one read every document again.
      batch.getShards().forEach(shard -> shard.setProblem(ShardProblem.fromException(e)));
    }
    boolean hasSwitchedStorage = false;
    for (ShardFollower shard : shards) {
      hasSwitchedStorage |= shard.takeNewReplicaFlag();
    }
    return new Visibility(
        Visibility.Delay.DEFERRED, searchableNanos, hasSwitchedStorage, reorderingWindow);
  }

  /** Returns a time before which every write is searchable on every replica. */
  private OptionalLong readShards(CopyBatch batch) throws IOException {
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
    replaceFollowers(reads, batch);
    ConcurrentTasks.runTasks(
        List.copyOf(reads.values()),
        options.maxSearchCount(),
        read -> {
          read.follower().readReplicas(read.state());
          return read;
        },
        _ -> {});
    for (ShardFollower shard : shards) {
      if (shard.continueTermAudit()) {
        break;
      }
    }
    for (ShardRead read : reads.values()) {
      read.follower().emitRows(read.state(), batch);
    }
    if (shards.stream().anyMatch(ShardFollower::hasUnreadReplica)) {
      batch.getShards().forEach(shard -> shard.addCondition(new CopyCondition.UnreadReplica()));
    }
    format
        .describeRemovedMember()
        .filter(_ -> emitter.hasEmittedRows())
        .ifPresent(
            detail ->
                batch
                    .getShards()
                    .forEach(
                        shard -> shard.addCondition(new CopyCondition.RowsUnselected(detail))));
    localFiles.checkFiles(listReplicas());
    return findSearchableNanos();
  }

  private OptionalLong findSearchableNanos() {
    long oldestNanos = System.nanoTime();
    for (ReplicaFollower replica : listReplicas()) {
      OptionalLong nanos = replica.getRefreshTracker().findSearchableNanos();
      if (nanos.isEmpty()) {
        return nanos;
      }
      oldestNanos += Math.min(0, nanos.getAsLong() - oldestNanos);
    }
    return OptionalLong.of(oldestNanos);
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

  private void replaceFollowers(Map<String, ShardRead> reads, CopyBatch batch) {
    if (Collections.disjoint(reads.keySet(), shardsByHistoryId.keySet())) {
      listReplicas().forEach(ReplicaFollower::markRetired);
      emitter.resetShards(batch);
    } else {
      shardsByHistoryId.keySet().removeAll(reads.keySet());
      shardsByHistoryId.values().forEach(shard -> shard.deleteRows(batch));
    }
    shardsByHistoryId.clear();
    reads.forEach((historyId, read) -> shardsByHistoryId.put(historyId, read.follower()));
    shards = reads.values().stream().map(ShardRead::follower).toList();
  }

  private int findStoredShard(ShardId shard) {
    return options.format().hasSourceShards() ? shard.number() : Collections.min(sourceShards);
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
