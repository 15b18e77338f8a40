package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.ToastSearch;
import dev.catchup.connector.support.file.ScrubQueue;
import dev.catchup.connector.support.pacing.Polling;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.CopyShardSelection;
import dev.catchup.spi.copy.EarlyScrub;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableCopy;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.Visibility;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Follows the replicas in one log directory. It keeps no file open between calls. */
final class BrokerLogReader
    implements CopyReader,
        ResumableCopy.Reader,
        EarlyScrub,
        KeyListing,
        RecordLookup,
        CopyShardSelection {
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(50);
  private static final int CHECKPOINT_VERSION = 6;
  private static final int VERSION_WITHOUT_ABORT_INDEX = 5;

  /** A replica whose leader is silent for longer is UNKNOWN; until then its verdict only ages. */
  private static final long MAX_PROOF_AGE_NANOS = Duration.ofSeconds(5).toNanos();

  private final BrokerLog log;
  private final RowHasher hasher;
  private final Map<String, ToastSearch> searchesByTable = new HashMap<>();
  private final DecoderPool decoders;
  private final Map<ShardId, ReplicaFollower> replicas = new ConcurrentSkipListMap<>();
  private final @Nullable LeaderClient leaders;

  /** When the last read ended that delivered all of a replica's committed records. */
  private final Map<ShardId, Long> provenNanosByShard = new HashMap<>();

  private final RetentionCheck retention;
  private final ScrubQueue scrubber;
  private HighWatermarkCheckpoint checkpoint = HighWatermarkCheckpoint.EMPTY;

  BrokerLogReader(BrokerLog log, Set<ShardId> shards, RowHasher hasher) throws IOException {
    this.log = log;
    this.hasher = hasher;
    retention = new RetentionCheck(log.directory());
    decoders = new DecoderPool(hasher, Runtime.getRuntime().availableProcessors());
    leaders = log.cluster() == null ? null : new LeaderClient(log.cluster());
    scrubber =
        new ScrubQueue(
            () -> List.of(new ScrubPass(SegmentScrub.planPass(replicas.values(), log.disk()))));
    addShards(shards);
  }

  @Override
  public void addShards(Set<ShardId> shards) throws IOException {
    KafkaSettings cluster = log.cluster();
    for (ShardId shard : shards) {
      String topic = log.topics().getPartition(shard).topic();
      ToastSearch search =
          cluster == null
              ? null
              : searchesByTable.computeIfAbsent(
                  shard.table(),
                  table ->
                      new ToastSearch(
                          log.format().selectTable(table),
                          new RecordFetcher(cluster, topic, "catchup-log")));
      replicas.put(shard, new ReplicaFollower(log, shard, search));
    }
  }

  @Override
  public void removeShards(Set<ShardId> shards) {
    for (ShardId shard : shards) {
      retention.forgetReplica(getReplica(shard).getPartition());
      replicas.remove(shard);
      provenNanosByShard.remove(shard);
    }
    Set<String> tables = replicas.keySet().stream().map(ShardId::table).collect(Collectors.toSet());
    Map<String, ToastSearch> unused =
        Maps.filterKeys(searchesByTable, table -> !tables.contains(table));
    unused.values().forEach(search -> search.getFetcher().close());
    unused.clear();
  }

  /** Bytes that changed since the checkpoint are found as in a running reader, or by the scrub. */
  void readCheckpoint(DataInput input) throws IOException {
    int version = input.readInt();
    boolean hasAbortIndex = version == CHECKPOINT_VERSION;
    if (!hasAbortIndex && version != VERSION_WITHOUT_ABORT_INDEX) {
      throw new IOException("the kafka-log checkpoint has the unknown version " + version);
    }
    Map<TopicPartition, ReplicaFollower> replicasByPartition = indexReplicas();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      ReplicaFollower replica =
          replicasByPartition.get(new TopicPartition(input.readUTF(), input.readInt()));
      if (replica == null) {
        ReplicaFollower.skipCheckpoint(input, hasAbortIndex, log);
      } else {
        replica.readCheckpoint(input, hasAbortIndex);
      }
    }
    retention.readCheckpoint(input);
  }

  @Override
  public void writeCheckpoint(DataOutput output) throws IOException {
    output.writeInt(CHECKPOINT_VERSION);
    output.writeInt(replicas.size());
    for (ReplicaFollower replica : replicas.values()) {
      output.writeUTF(replica.getPartition().topic());
      output.writeInt(replica.getPartition().partition());
      replica.writeCheckpoint(output);
    }
    retention.writeCheckpoint(output);
  }

  @Override
  public Visibility poll(CopyBatch output, Duration maxWait) throws IOException {
    return Polling.pollCopy(
        output,
        maxWait,
        IDLE_INTERVAL,
        () -> {
          readChanges(output);
          return Visibility.IMMEDIATE;
        });
  }

  private void readChanges(CopyBatch output) throws IOException {
    if (!Files.isDirectory(log.directory())) {
      throw new IOException("the log directory " + log.directory() + " does not exist");
    }

    // Both proofs of commitment precede the reads, so that they hold for the bytes that are read.
    checkpoint = checkpoint.readIfChanged(log.directory());
    Map<TopicPartition, ReplicaFollower> replicasByPartition = indexReplicas();
    List<TopicPartition> changedPartitions =
        replicas.values().stream()
            .filter(ReplicaFollower::detectChange)
            .map(ReplicaFollower::getPartition)
            .toList();
    Map<TopicPartition, Long> committedOffsets =
        leaders == null
            ? Map.of()
            : leaders.fetchCommittedOffsets(
                changedPartitions,
                (partition, leaderEpoch) ->
                    requireNonNull(replicasByPartition.get(partition)).findLastEpoch(leaderEpoch));
    Map<ShardId, IOException> failures =
        decoders.readReplicas(
            sortByBacklog(committedOffsets),
            output,
            (replica, writer, mustYield) ->
                replica.readChanges(
                    checkpoint,
                    committedOffsets.getOrDefault(replica.getPartition(), 0L),
                    writer,
                    mustYield));
    if (leaders != null) {
      retention.checkReplicas(
          Maps.transformValues(
              Maps.filterValues(replicasByPartition, replica -> replica.getLog() != null),
              ReplicaFollower::getStartOffset),
          partition -> requireNonNull(replicasByPartition.get(partition)).readRecordedStartOffset(),
          leaders);
    }
    for (ReplicaFollower replica : replicas.values()) {
      ShardId shard = replica.getShard();
      // With an older proof, the delay of the auditor would look like lag of the replica.
      boolean isProven =
          leaders == null
              || committedOffsets.containsKey(replica.getPartition())
              || !replica.hasUndeliveredRecords();
      if (isProven) {
        provenNanosByShard.put(shard, System.nanoTime());
      } else {
        output.getShard(shard).addCondition(new CopyCondition.Outdated());
      }
      String problem =
          failures.containsKey(shard)
              ? "cannot read the replica: " + failures.get(shard)
              : findProblem(replica);
      if (replica.hasBacklog()) {
        output
            .getShard(shard)
            .setProblem(
                ShardProblem.rebuilding("the agent has yet to reach the end of the replica's log"));
      } else if (problem != null) {
        output.getShard(shard).setProblem(ShardProblem.unavailable(problem));
      } else {
        stateConditions(replica, output);
      }
    }
  }

  private List<ReplicaFollower> sortByBacklog(Map<TopicPartition, Long> committedOffsets) {
    record Backlog(ReplicaFollower replica, long offsetCount) {}
    return replicas.values().stream()
        .map(
            replica -> {
              TopicPartition partition = replica.getPartition();
              long endOffset =
                  committedOffsets.getOrDefault(
                      partition, checkpoint.offsets().getOrDefault(partition, 0L));
              return new Backlog(replica, endOffset - replica.getNextOffset());
            })
        .sorted(Comparator.comparingLong(Backlog::offsetCount).reversed())
        .map(Backlog::replica)
        .toList();
  }

  /** Returns why this read proves nothing about {@code replica}, or null. */
  private @Nullable String findProblem(ReplicaFollower replica) {
    if (replica.countIncompleteRecords() > 0) {
      return "%d records have a TOAST placeholder whose value the topic no longer holds; set REPLICA IDENTITY FULL on the table"
          .formatted(replica.countIncompleteRecords());
    }
    RetentionCheck.Start start =
        retention.findStart(replica.getPartition(), replica.getStartOffset());
    if (start == null) {
      return "the replica starts at offset %d, and no leader has said whether retention has removed the older records"
          .formatted(replica.getStartOffset());
    }
    if (!start.isExplained() && !start.isLossProven()) {
      return ("the replica lacks the offsets %d to %d, which the topic's policy keeps; an earlier policy has removed them,"
              + " or they were lost before the broker started. Replicate the partition to this broker again, or wait until they expire")
          .formatted(start.firstOffset(), start.startOffset() - 1);
    }
    Long provenNanos = provenNanosByShard.get(replica.getShard());
    return provenNanos == null || System.nanoTime() - provenNanos > MAX_PROOF_AGE_NANOS
        ? "no leader has said which of the replica's newest records are committed"
        : null;
  }

  private void stateConditions(ReplicaFollower replica, CopyBatch output) {
    ShardId shard = replica.getShard();
    RetentionCheck.Start start =
        requireNonNull(retention.findStart(replica.getPartition(), replica.getStartOffset()));
    // A condition makes the agent visit the shard after each read, even if it is idle.
    if (start.firstOffset() > 0) {
      output.getShard(shard).addCondition(new CopyCondition.FirstPosition(start.firstOffset()));
    }
    String indexDamage = replica.describeIndexDamage();
    if (replica.getDamagedOffset() != LogCursor.NO_DAMAGE) {
      output.getShard(shard).addEvent(new CopyEvent.RowsUnreadable());
      output
          .getShard(shard)
          .addCondition(
              new CopyCondition.StorageDamaged(
                  "the replica's log is damaged at offset %d, where consumers and followers would fail; replicate the partition to this broker again"
                      .formatted(replica.getDamagedOffset())));
    } else if (indexDamage != null) {
      output
          .getShard(shard)
          .addCondition(
              new CopyCondition.StorageDamaged(
                  "the replica's %s, so it would give a read_committed consumer other records than the committed ones; replicate the partition to this broker again"
                      .formatted(indexDamage)));
    }
  }

  @Override
  public Scrub.Step scrubStorage(long maxByteCount) throws IOException {
    return scrubber.scrubStorage(maxByteCount);
  }

  @Override
  public boolean canScrubBeforePoll() {
    return replicas.values().stream().anyMatch(replica -> replica.getLog() != null);
  }

  @Override
  public Duration estimateRescanDuration(long recordCount) {
    return Duration.ZERO; // It depends on the length of the log, which recordCount does not tell.
  }

  @Override
  public void listKeys(ShardId shard, Consumer<byte[]> consumer) throws IOException {
    getReplica(shard).createSearch().listKeys(consumer);
  }

  @Override
  public List<RowFields> readRecord(ShardId shard, byte[] key) throws IOException {
    ReplicaFollower replica = getReplica(shard);
    byte[] document = replica.createSearch().findDocument(key, replica.createDecoder());
    return document == null ? List.of() : List.of(RowWriter.hashFields(hasher, document));
  }

  @Override
  public void close() {
    if (leaders != null) {
      leaders.close();
    }
    searchesByTable.values().forEach(search -> search.getFetcher().close());
  }

  private Map<TopicPartition, ReplicaFollower> indexReplicas() {
    return Maps.uniqueIndex(replicas.values(), ReplicaFollower::getPartition);
  }

  private ReplicaFollower getReplica(ShardId shard) {
    return requireNonNull(replicas.get(shard));
  }
}
