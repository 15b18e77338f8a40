package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.ToastSearch;
import dev.catchup.connector.kafka.source.ClusterWatcher.Description;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Follows some partitions of a topic by name, and starts new histories when it is re-created. */
final class TopicReader implements AutoCloseable {
  /** Every agent has discovered a new partition this long after a listing has it. */
  private static final long DISCOVERY_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final KafkaSource source;
  private final SourceTopics.Topic topic;
  private final RecordFetcher recordFetcher;
  private final Set<ShardId> shards = new TreeSet<>();

  /** For the shards that have no reader yet. */
  private final Map<ShardId, ResumePoint> resumePoints = new HashMap<>();

  private final Map<ShardId, PartitionReader> partitions = new TreeMap<>();

  /** Null after each change of the partitions or of their suspension. Each poll visits them. */
  private @Nullable List<PartitionReader> activePartitions;

  private final Set<ShardId> shardsWithPolicy = new HashSet<>();
  private TableTruncations truncations = new TableTruncations();
  private ToastSearch search;
  private @Nullable Description description;

  private long discoveredNanos = System.nanoTime();

  /** Why no partition can be judged. */
  private @Nullable ShardProblem problem;

  TopicReader(KafkaSource source, SourceTopics.Topic topic, String clientId) {
    this.source = source;
    this.topic = topic;
    recordFetcher = new RecordFetcher(source.settings(), topic.name(), clientId);
    search = new ToastSearch(topic.format(), recordFetcher);
  }

  String getName() {
    return topic.name();
  }

  @Nullable ShardProblem getProblem() {
    return problem;
  }

  /** Returns those that are to be read. */
  Collection<PartitionReader> listPartitions() {
    return problem == null ? partitions.values() : List.of();
  }

  /** Like {@link #listPartitions}, without the suspended ones. */
  List<PartitionReader> listActivePartitions() {
    if (activePartitions == null) {
      activePartitions = partitions.values().stream().filter(each -> !each.isSuspended()).toList();
    }
    return problem == null ? activePartitions : List.of();
  }

  void resumeShard(ShardId shard, ResumePoint point) {
    PartitionReader partition = partitions.get(shard);
    if (partition != null && partition.isSuspended()) {
      partition.resumeReads(point);
      activePartitions = null;
    }
  }

  void addShard(ShardId shard, @Nullable ResumePoint point) {
    if (shards.add(shard) && point != null) {
      resumePoints.put(shard, point);
    }
  }

  /** Returns whether other shards remain. */
  boolean removeShard(ShardId shard) {
    PartitionReader partition = partitions.remove(shard);
    activePartitions = null;
    if (partition != null) {
      partition.suspendReads();
    }
    shards.remove(shard);
    resumePoints.remove(shard);
    shardsWithPolicy.remove(shard);
    return !shards.isEmpty();
  }

  boolean needsDescription() {
    return problem != null
        || partitions.size() < shards.size()
        || listActivePartitions().stream()
            .anyMatch(each -> each.isFailing() || each.getProof().isRefuted());
  }

  /** Returns whether an event of one partition may delete the rows of another. */
  boolean hasForeignTruncations() {
    return topic.format().hasTruncations()
        && description != null
        && description.partitionCount() > 1;
  }

  void acceptState(ClusterWatcher.TopicState state, SourceBatch output) {
    switch (state) {
      case ClusterWatcher.Unreadable(String detail) ->
          stopReading(
              ShardProblem.unavailable(
                  "cannot describe topic '%s': %s".formatted(getName(), detail)),
              output);
      case Description described -> acceptDescription(described, output);
    }
  }

  /** Returns those of {@code candidates} that it has suspended. */
  List<ShardId> suspendShards(Set<ShardId> candidates) {
    List<PartitionReader> idlePartitions =
        listPartitions().stream()
            .filter(
                partition -> candidates.contains(partition.getShard()) && partition.canSuspend())
            .toList();
    // No head is reported unless all partitions are read, and a truncation concerns them all.
    if (topic.format().hasTruncations()
        && (idlePartitions.size() < shards.size() || !truncations.listTables().isEmpty())) {
      return List.of();
    }
    idlePartitions.forEach(PartitionReader::suspendReads);
    activePartitions = null;
    return idlePartitions.stream().map(PartitionReader::getShard).toList();
  }

  /** Precedes the delivery of any page that has arrived with {@code page}. */
  void announcePage(PartitionReader partition, RecordPage page) {
    // Every partition must know of a truncation before it delivers a later event.
    partition.getLog().getWriter().announceTruncations(page.records());
    byte[] key = page.records().isEmpty() ? null : page.records().getLast().key();
    if (key != null) {
      topic.sampleKey().set(key);
    }
  }

  /** Follows the delivery of a page of {@code partition}, or a confirmation of its leader. */
  void reportHead(PartitionReader partition, SourceBatch output) {
    Long headNanos = topic.format().hasTruncations() ? null : partition.findHeadNanos();
    if (headNanos == null) {
      return;
    }
    // Each replica's confirmation raises the time, but one head per interval is enough.
    PartitionLog log = partition.getLog();
    if (requireNonNull(log.findReachedNanos()) - headNanos < ReadScheduler.ALIGNMENT_TIMEOUT_NANOS
        || !log.isReportedAt(headNanos - ReadScheduler.INTERVAL_NANOS)) {
      reportHead(partition, headNanos, List.of(), output);
    }
  }

  /**
   * Follows the delivery of all pages that have arrived. An unread part of any partition may hold a
   * truncation, so all heads are reported together, with the time of the oldest.
   */
  void reportJointHeads(SourceBatch output) {
    Description present = description;
    if (!topic.format().hasTruncations() || present == null || !checkTruncations(present, output)) {
      return;
    }
    List<PartitionReader> existing =
        listPartitions().stream()
            .filter(partition -> partition.getShard().number() < present.partitionCount())
            .toList();
    Long oldestNanos = null;
    for (PartitionReader partition : existing) {
      Long nanos = partition.findHeadNanos();
      if (nanos == null) {
        return;
      }
      oldestNanos = oldestNanos == null || nanos - oldestNanos < 0 ? nanos : oldestNanos;
    }
    List<HeadCondition> conditions =
        hasForeignTruncations() && !truncations.listTables().isEmpty()
            ? List.of(new HeadCondition.ForeignDeletion())
            : List.of();
    for (PartitionReader partition : existing) {
      reportHead(partition, oldestNanos, conditions, output);
    }
  }

  @Override
  public void close() {
    recordFetcher.close();
  }

  private static void reportHead(
      PartitionReader partition,
      @Nullable Long requestedNanos,
      List<HeadCondition> conditions,
      SourceBatch output) {
    if (requestedNanos != null) {
      partition
          .getLog()
          .reportHead(requestedNanos, conditions, output.getShard(partition.getShard()));
    }
  }

  private void acceptDescription(Description described, SourceBatch output) {
    activePartitions = null;
    if (description != null && !description.topicId().equals(described.topicId())) {
      partitions.values().forEach(PartitionReader::suspendReads);
      partitions.clear();
      topic.sampleKey().set(null);
      truncations = new TableTruncations();
      recordFetcher.close();
      search = new ToastSearch(topic.format(), recordFetcher);
    }
    if (source.topics().hasNames()
        && ((description != null && described.partitionCount() > description.partitionCount())
            || shards.stream()
                .anyMatch(
                    shard ->
                        source
                            .topics()
                            .getLister()
                            .lacksPartitions(shard.table(), described.partitionCount())))) {
      discoveredNanos = System.nanoTime() + DISCOVERY_TIMEOUT_NANOS;
    }
    description = described;
    problem = null;
    // Added partitions take over keys of the others, so no shard can be judged without them.
    if (described.partitionCount() > source.shardCount()) {
      stopReading(
          ShardProblem.misconfigured(
              "topic '%s' has %d partitions, but source.shards is %d; set it to %2$d"
                  .formatted(getName(), described.partitionCount(), source.shardCount())),
          output);
      return;
    }
    if (System.nanoTime() - discoveredNanos < 0) {
      stopReading(
          ShardProblem.rebuilding(
              "topic '%s' has gained partitions, which the agents have yet to discover"
                  .formatted(getName())),
          output);
      return;
    }
    if (!checkTruncations(described, output)) {
      return;
    }
    for (ShardId shard : shards) {
      PartitionReader partition =
          partitions.computeIfAbsent(shard, _ -> createPartition(shard, described));
      partition.getLog().setPolicy(described.policy());
      partition.setRoute(described.routes().get(shard.number()));
      if (described.policy().isCompacted() && shardsWithPolicy.add(shard)) {
        // min.compaction.lag.ms counts from a record's timestamp, which its producer chooses.
        output.getShard(shard).addEvent(new SourceEvent.CompactionPolicy(Duration.ZERO));
      }
      if (partition.getRoute() == null && !partition.isSuspended()) {
        String cause =
            shard.number() < described.partitionCount()
                ? "no broker is its leader"
                : "the topic has only %d partitions; check source.shards"
                    .formatted(described.partitionCount());
        output
            .getShard(shard)
            .setProblem(
                ShardProblem.unavailable(
                    "partition " + partition.getLog().getPartition() + ": " + cause));
      }
    }
  }

  private PartitionReader createPartition(ShardId shard, Description described) {
    ColumnTracker columns =
        new ColumnTracker(
            source.statesColumns(), topic.statedColumns(), described.topicId(), shard.number());
    PartitionLog log =
        new PartitionLog(
            new TopicPartition(getName(), shard.number()),
            described.topicId().toString(),
            described.policy(),
            topic.format(),
            new EntryWriter(shard.number(), topic.format(), search, truncations, columns));
    ResumePoint point = resumePoints.remove(shard);
    if (point != null) {
      log.resumeFrom(point);
    }
    return new PartitionReader(shard, log, source.budgets());
  }

  /**
   * Rebuilds each shard that has passed a truncation. Returns false after one that cannot be
   * ordered. No head follows it, so that a restarted reader reads it again.
   */
  private boolean checkTruncations(Description present, SourceBatch output) {
    for (PartitionReader partition : partitions.values()) {
      PartitionLog log = partition.getLog();
      if (present.partitionCount() > 1 && log.getWriter().hasUnorderedTruncation()) {
        stopReading(
            ShardProblem.unavailable(
                "partition %s truncates the table, and the event has no source.lsn to order it among %d partitions; re-create the topic"
                    .formatted(log.getPartition(), present.partitionCount())),
            output);
        return false;
      }
      if (log.checkTruncations(truncations)) {
        partition.requestRead();
      }
    }
    return true;
  }

  private void stopReading(ShardProblem newProblem, SourceBatch output) {
    problem = newProblem;
    partitions.values().forEach(partition -> partition.setRoute(null));
    for (ShardId shard : shards) {
      PartitionReader partition = partitions.get(shard);
      if (partition == null || !partition.isSuspended()) {
        output.getShard(shard).setProblem(newProblem);
      }
    }
  }
}
