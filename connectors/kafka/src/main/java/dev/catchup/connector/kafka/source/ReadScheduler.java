package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.source.BrokerChannel.ChannelKey;
import dev.catchup.connector.kafka.source.BrokerChannel.Item;
import dev.catchup.connector.kafka.source.BrokerChannel.Read;
import dev.catchup.spi.source.SourceBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Decides when each broker is read, and for which partitions. */
final class ReadScheduler implements AutoCloseable {
  /** Between two reads of a broker's heads. See journal/kafka-fetch-sessions.md. */
  static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** How long a read that has ended waits for those that began with it, if they are aligned. */
  static final long ALIGNMENT_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  /** For the responses of all brokers together, unless each then has less than the minimum. */
  private static final int MAX_BYTE_COUNT = 64 << 20;

  private static final int MIN_RESPONSE_BYTE_COUNT = 2 << 20;

  private final KafkaSettings settings;
  private final String clientId;
  private final BrokerBudgets budgets;
  private final Runnable onCompletion;
  private final Map<ChannelKey, BrokerChannel> channels = new HashMap<>();
  private final long originNanos = System.nanoTime();

  /** Null until a replica is silent. */
  private @Nullable ControllerProbe probe;

  ReadScheduler(
      KafkaSettings settings, String clientId, BrokerBudgets budgets, Runnable onCompletion) {
    this.settings = settings;
    this.clientId = clientId;
    this.budgets = budgets;
    this.onCompletion = onCompletion;
  }

  /** Returns whether {@code broker} may not answer. */
  boolean isSuspect(Node broker) {
    BrokerChannel channel = channels.get(new ChannelKey(broker, false));
    return channel != null && channel.hasFailed();
  }

  /** Returns whether a responsive broker has a read that began after {@code nanos}. */
  boolean isAwaitingRead(long nanos) {
    return channels.values().stream()
        .anyMatch(
            channel ->
                channel.getRead() != null
                    && !channel.hasFailed()
                    && channel.getLastStartNanos() - nanos >= 0);
  }

  /**
   * Starts the reads that are due, and returns the time until the next one is.
   *
   * @param isAligned whether all brokers are read at once. Otherwise they are read in turn, which
   *     spreads the load on the writers' path
   */
  long startReads(List<PartitionReader> partitions, boolean isAligned, SourceBatch output) {
    long nowNanos = System.nanoTime();
    Map<ChannelKey, List<PartitionReader>> partitionsByKey = new HashMap<>();
    Map<Node, List<PartitionReader>> partitionsByReplica = new HashMap<>();
    for (PartitionReader partition : partitions) {
      ChannelKey key = partition.findChannelKey();
      if (key != null) {
        partitionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(partition);
        for (Node replica : requireNonNull(partition.getRoute()).otherReplicas()) {
          partitionsByReplica.computeIfAbsent(replica, _ -> new ArrayList<>()).add(partition);
        }
      }
    }
    long leaderCount = partitionsByKey.keySet().stream().map(ChannelKey::broker).distinct().count();
    partitionsByReplica.remove(Node.noNode());
    partitionsByReplica
        .keySet()
        .forEach(replica -> partitionsByKey.putIfAbsent(new ChannelKey(replica, false), List.of()));
    closeIdleChannels(partitionsByKey, nowNanos);
    List<Node> brokers =
        partitionsByKey.keySet().stream()
            .map(ChannelKey::broker)
            .distinct()
            .sorted(Comparator.comparingInt(Node::id))
            .toList();
    int maxByteCount =
        Math.min(
            settings.getMaxFetchByteCount(),
            Math.max(MIN_RESPONSE_BYTE_COUNT, MAX_BYTE_COUNT / (int) Math.max(1, leaderCount)));
    long waitNanos = isAligned ? ALIGNMENT_TIMEOUT_NANOS : INTERVAL_NANOS;
    for (var entry : partitionsByKey.entrySet()) {
      ChannelKey key = entry.getKey();
      BrokerChannel channel =
          channels.computeIfAbsent(
              key, _ -> new BrokerChannel(settings, clientId, key, onCompletion));
      long phaseNanos =
          isAligned ? 0 : INTERVAL_NANOS * brokers.indexOf(key.broker()) / brokers.size();
      long elapsedNanos = Math.floorMod(nowNanos - originNanos - phaseNanos, INTERVAL_NANOS);
      waitNanos = Math.min(waitNanos, INTERVAL_NANOS - elapsedNanos);
      if (channel.getRead() != null) {
        continue;
      }
      boolean isDue = nowNanos - channel.getLastStartNanos() > elapsedNanos;
      List<PartitionReader> readyPartitions =
          entry.getValue().stream().filter(partition -> partition.isReady(nowNanos)).toList();
      if (key.readsBacklogs()) {
        BrokerBudgets.Plan plan =
            budgets.planRead(key.broker(), readyPartitions, isDue, maxByteCount, output);
        startRead(channel, plan.items(), plan.maxByteCount());
        waitNanos = Math.min(waitNanos, plan.delayNanos());
        continue;
      }
      List<PartitionReader> followed = partitionsByReplica.getOrDefault(key.broker(), List.of());
      if (isDue
          || readyPartitions.stream().anyMatch(PartitionReader::isUrgent)
          || followed.stream().anyMatch(partition -> partition.getProof().isUrgent(key.broker()))) {
        List<Item> items = new ArrayList<>();
        // With half of a response, a hot partition leaves room for the others.
        readyPartitions.forEach(partition -> items.add(partition.createRequest(maxByteCount / 2)));
        followed.forEach(
            partition -> items.add(partition.createEpochCheck(key.broker(), nowNanos)));
        startRead(channel, items, maxByteCount);
      }
    }
    return waitNanos;
  }

  /** Returns the reads that have ended. */
  List<Read> takeReads(boolean isAligned) {
    List<Read> reads = new ArrayList<>();
    if (isAligned && isAwaitingAlignedRead()) {
      return reads;
    }
    for (BrokerChannel channel : channels.values()) {
      Read read = channel.takeRead();
      if (read != null) {
        reads.add(read);
      }
    }
    return reads;
  }

  /** Returns a time of which the broker had applied all elections before {@code read}, or null. */
  @Nullable Long findAppliedNanos(Read read) {
    OptionalLong offset = read.getMetadataOffset();
    if (offset.isEmpty()) {
      return null;
    }
    probe =
        probe == null ? new ControllerProbe(settings, clientId, budgets.getAgentCount()) : probe;
    return probe.acceptOffset(read.broker(), offset.getAsLong());
  }

  @Override
  public void close() {
    channels.values().forEach(BrokerChannel::close);
    if (probe != null) {
      probe.close();
    }
  }

  private boolean isAwaitingAlignedRead() {
    return channels.entrySet().stream()
        .filter(entry -> !entry.getKey().readsBacklogs() && !entry.getValue().hasFailed())
        .map(entry -> entry.getValue().getRead())
        .anyMatch(
            read ->
                read != null
                    && !read.response().isDone()
                    && System.nanoTime() - read.startNanos() < ALIGNMENT_TIMEOUT_NANOS);
  }

  private static void startRead(BrokerChannel channel, List<Item> items, int maxByteCount) {
    long nowNanos = System.nanoTime();
    boolean needsController =
        items.stream()
            .filter(item -> !(item.request() instanceof ReadRequest.CheckEpoch))
            .anyMatch(item -> item.partition().getProof().needsController(nowNanos));
    if (!items.isEmpty()) {
      channel.startRead(items, maxByteCount, needsController);
    }
  }

  private void closeIdleChannels(
      Map<ChannelKey, List<PartitionReader>> partitionsByKey, long nowNanos) {
    for (ChannelKey key : List.copyOf(channels.keySet())) {
      BrokerChannel channel = channels.get(key);
      if (channel != null
          && !partitionsByKey.containsKey(key)
          && channel.getRead() == null
          && nowNanos - channel.getLastStartNanos() > IDLE_TIMEOUT_NANOS) {
        channels.remove(key);
        channel.close();
      }
    }
  }
}
