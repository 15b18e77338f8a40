package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.source.BrokerChannel.Item;
import dev.catchup.connector.kafka.source.BrokerChannel.Read;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.CompactionProbe;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShardSelection;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.Suspendable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the brokers in parallel, and delivers their responses on the caller's thread. Only a poll
 * starts a request.
 */
final class KafkaSourceReader
    implements SourceReader, CompactionProbe, Suspendable, ShardSelection {
  /** A poll without a wait does not await a request that is older than this when it begins. */
  private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(500).toNanos();

  /** Keeps a caller that polls in a loop from spinning while no broker answers. */
  private static final long MIN_POLL_NANOS = Duration.ofMillis(20).toNanos();

  private final KafkaSource source;
  private final String clientId;

  /** Has a permit once a request has ended. */
  private final Semaphore completions = new Semaphore(0);

  private final ClusterWatcher watcher;
  private final ReadScheduler scheduler;
  private final Map<String, TopicReader> topicsByName = new HashMap<>();
  private final Map<String, TopicReader> topicsByTable = new HashMap<>();

  /** As of each shard's last fetch, for the thread that probes. */
  private final Map<ShardId, PartitionRoute> routesByShard = new ConcurrentHashMap<>();

  private @Nullable BatchClient probeClient;

  KafkaSourceReader(
      KafkaSource source,
      String clientId,
      Set<ShardId> shards,
      Map<ShardId, ResumePoint> resumePoints)
      throws IOException {
    this.source = source;
    this.clientId = clientId;
    addShards(shards, resumePoints);
    scheduler =
        new ReadScheduler(source.settings(), clientId, source.budgets(), completions::release);
    try {
      watcher = new ClusterWatcher(source.settings(), clientId, completions::release);
    } catch (KafkaException e) {
      throw createReadException(e);
    }
  }

  @Override
  public void poll(SourceBatch output, Duration maxWait, Duration readTimeout) throws IOException {
    try {
      readBrokers(output, maxWait.isZero(), maxWait.isZero() ? readTimeout : maxWait);
    } catch (KafkaException e) {
      throw createReadException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading " + describeTopics());
    }
    checkFailures();
  }

  @Override
  public void addShards(Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints)
      throws IOException {
    for (ShardId shard : shards) {
      SourceTopics.Topic topic = source.topics().getTopic(shard);
      TopicReader reader =
          topicsByName.computeIfAbsent(topic.name(), _ -> new TopicReader(source, topic, clientId));
      topicsByTable.put(shard.table(), reader);
      reader.addShard(shard, resumePoints.get(shard));
    }
  }

  @Override
  public void removeShards(Set<ShardId> shards) {
    for (ShardId shard : shards) {
      routesByShard.remove(shard);
      TopicReader topic = topicsByTable.get(shard.table());
      if (topic != null && !topic.removeShard(shard)) {
        topicsByTable.remove(shard.table());
        topicsByName.remove(topic.getName());
        topic.close();
      }
    }
  }

  @Override
  public long[] findRemovedPositions(ShardId shard, long[] ascendingPositions) throws IOException {
    PartitionRoute route = routesByShard.get(shard);
    if (route == null) {
      throw new IOException("shard " + shard + " is not being read");
    }
    try {
      probeClient =
          probeClient == null ? source.settings().createBatchClient(clientId) : probeClient;
      return new RemovalProbe(probeClient, route.partition(), ascendingPositions)
          .findRemovedOffsets(route);
    } catch (KafkaException e) {
      throw new IOException("cannot probe " + route.partition() + ": " + e.getMessage(), e);
    }
  }

  @Override
  public Set<ShardId> suspendShards(Set<ShardId> candidates) {
    return topicsByName.values().stream()
        .flatMap(topic -> topic.suspendShards(candidates).stream())
        .collect(Collectors.toSet());
  }

  @Override
  public void resumeShards(Map<ShardId, ResumePoint> points) {
    points.forEach((shard, point) -> getTopic(shard).resumeShard(shard, point));
  }

  @Override
  public void close() {
    scheduler.close();
    watcher.close();
    topicsByName.values().forEach(TopicReader::close);
    if (probeClient != null) {
      probeClient.close();
    }
  }

  /**
   * Returns after the first response, or at the timeout.
   *
   * @param readsAll whether it reads every partition now, and awaits all responsive brokers
   */
  private void readBrokers(SourceBatch output, boolean readsAll, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    if (readsAll) {
      applyResponses(output);
      for (PartitionReader partition : listPartitions()) {
        partition.requestRead();
        partition.getProof().requestConfirmations();
      }
    }
    boolean hasWaited = false;
    while (true) {
      long waitNanos = sendRequests(output);
      if (readsAll && !isAwaitingBrokers(startNanos - SLOW_REQUEST_NANOS)) {
        if (hasWaited) {
          return;
        }
        waitNanos = Math.min(waitNanos, MIN_POLL_NANOS);
      }
      long remainingNanos = timeout.toNanos() - (System.nanoTime() - startNanos);
      if (completions.tryAcquire(Math.min(waitNanos, remainingNanos), TimeUnit.NANOSECONDS)) {
        completions.drainPermits();
      }
      hasWaited = true;
      boolean hasRead = applyResponses(output);
      if ((hasRead && !readsAll) || System.nanoTime() - startNanos >= timeout.toNanos()) {
        return;
      }
    }
  }

  /** Ignores the requests that were sent before {@code nanos}. */
  private boolean isAwaitingBrokers(long nanos) {
    return watcher.isAwaitingAnswer(nanos)
        || scheduler.isAwaitingRead(nanos)
        || listPartitions().stream().anyMatch(PartitionReader::isAwaitingBudget);
  }

  /** Returns the time until another request is due. */
  private long sendRequests(SourceBatch output) {
    Set<String> outdatedNames = new HashSet<>();
    List<PartitionReader> partitions = new ArrayList<>();
    for (TopicReader topic : topicsByName.values()) {
      partitions.addAll(topic.listActivePartitions());
      if (topic.needsDescription()) {
        outdatedNames.add(topic.getName());
      }
    }
    return Math.min(
        watcher.sendRequest(topicsByName.keySet(), outdatedNames, scheduler::isSuspect),
        scheduler.startReads(partitions, isAligned(), output));
  }

  /** Returns whether a broker has answered a fetch, or failed. */
  private boolean applyResponses(SourceBatch output) {
    watcher
        .takeAnswer()
        .forEach(
            (name, state) -> {
              TopicReader topic = topicsByName.get(name);
              if (topic != null) {
                topic.acceptState(state, output);
              }
            });
    List<Read> reads = scheduler.takeReads(isAligned());
    List<Runnable> deliveries = new ArrayList<>();
    Set<TopicReader> topics = new LinkedHashSet<>();
    List<PartitionReader> confirmedPartitions = new ArrayList<>();
    boolean hasRead = false;
    for (Read read : reads) {
      Long appliedNanos = scheduler.findAppliedNanos(read);
      for (Item item : read.items()) {
        PartitionReader partition = item.partition();
        if (item.request() instanceof ReadRequest.CheckEpoch check) {
          if (partition.acceptEpochCheck(check, read.getResult(item))) {
            confirmedPartitions.add(partition);
          }
          continue;
        }
        if (!partition.endRequest(item.request())) {
          continue;
        }
        ReadResult result =
            partition.checkLeader(read.getResult(item), read.startNanos(), appliedNanos);
        TopicReader topic = getTopic(partition.getShard());
        if (result instanceof ReadResult.Fetched fetched) {
          topic.announcePage(partition, fetched.page());
          routesByShard.put(partition.getShard(), item.request().route());
        }
        hasRead |= result instanceof ReadResult.Fetched || result instanceof ReadResult.Failure;
        topics.add(topic);
        deliveries.add(
            () -> {
              partition.acceptResult(item.request(), result, read.startNanos(), output);
              topic.reportHead(partition, output);
            });
      }
    }
    deliveries.forEach(Runnable::run);
    for (PartitionReader partition : confirmedPartitions) {
      TopicReader topic = getTopic(partition.getShard());
      topic.reportHead(partition, output);
      topics.add(topic);
    }
    topics.forEach(topic -> topic.reportJointHeads(output));
    return hasRead || !confirmedPartitions.isEmpty();
  }

  /**
   * Returns whether all brokers must be read at once. A partition that delivers an event before it
   * knows of an earlier truncation is rebuilt.
   */
  private boolean isAligned() {
    return topicsByName.values().stream().anyMatch(TopicReader::hasForeignTruncations);
  }

  private List<PartitionReader> listPartitions() {
    List<PartitionReader> partitions = new ArrayList<>();
    topicsByName.values().forEach(topic -> partitions.addAll(topic.listPartitions()));
    return partitions;
  }

  /** Throws if no shard can be read. */
  private void checkFailures() throws IOException {
    String failure = watcher.getFailure();
    if (failure != null && listPartitions().stream().allMatch(PartitionReader::isFailing)) {
      throw new IOException("cannot describe " + describeTopics() + ": " + failure);
    }
    TopicReader onlyTopic = topicsByTable.get(ShardId.UNNAMED_TABLE);
    ShardProblem problem = onlyTopic == null ? null : onlyTopic.getProblem();
    if (problem != null) {
      throw problem.kind() == ShardProblem.Kind.MISCONFIGURED
          ? new ConfigurationMismatchException(problem.detail())
          : new IOException(problem.detail());
    }
  }

  private TopicReader getTopic(ShardId shard) {
    return requireNonNull(topicsByTable.get(shard.table()));
  }

  private String describeTopics() {
    return topicsByName.size() == 1
        ? "topic '" + topicsByName.keySet().iterator().next() + "'"
        : topicsByName.size() + " topics";
  }

  private IOException createReadException(KafkaException cause) {
    String detail = cause.getCause() == null ? "" : ": " + cause.getCause().getMessage();
    return new IOException(
        "cannot read " + describeTopics() + ": " + cause.getMessage() + detail, cause);
  }
}
