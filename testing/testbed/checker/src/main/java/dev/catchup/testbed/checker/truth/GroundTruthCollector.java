package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.common.copyhost.CopyHostClient;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.RunEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the source log and the stores, and writes one {@link ShardLog} file per shard. */
public final class GroundTruthCollector implements AutoCloseable {
  /** Spares the brokers a fetch request for each produced batch. */
  private static final long LOG_POLL_INTERVAL = Limits.SECOND / 4;

  private static final int MAX_READER_COUNT = 12;
  private static final int SHARDS_PER_READ = 8;

  private final RunSpec spec;
  private final WallClockOrigin origin;
  private final AckTimes ackTimes;
  private final List<RemovalTimes> removalsByShard;
  private final AcknowledgedEntries acknowledged = new AcknowledgedEntries();
  private final Map<Integer, ShardLogBuilder> followedShards = new ConcurrentHashMap<>();
  private final List<CompletableFuture<?>> followers = new ArrayList<>();
  private volatile boolean isFollowing = true;

  /** Must be created before the timed load, because compaction removes overwritten entries. */
  public GroundTruthCollector(RunSpec spec, WallClockOrigin origin, Consumer<RunEvent> events) {
    this.spec = spec;
    this.origin = origin;
    ackTimes = new AckTimes(spec.shardCount());
    removalsByShard = Stream.generate(RemovalTimes::new).limit(spec.shardCount()).toList();
    try (SourceLogReader reader = new SourceLogReader(spec, origin, acknowledged)) {
      reader.readHeads(listShards()).forEach(ackTimes::recordAck);
      if (spec.hasCompaction()) {
        listShards().forEach(shard -> followedShards.put(shard, new ShardLogBuilder()));
        reader.assignShards(followedShards);
        reader.readToHeads();
      }
    }
    if (spec.hasCompaction()) {
      followers.add(startThread(this::followLog));
      for (int broker = 0; broker < spec.brokerCount(); broker++) {
        RemovalScanner scanner = new RemovalScanner(spec, broker, removalsByShard);
        followers.add(startThread(() -> followRemovals(scanner)));
      }
    }
    if (spec.countViewShards() > spec.countCopyViewShards()) {
      for (int broker = 0; broker < spec.brokerCount(); broker++) {
        ReplicaSampler sampler = new ReplicaSampler(spec, broker, ackTimes, events);
        followers.add(startThread(() -> followReplicas(sampler)));
      }
    }
  }

  /** Records when a write was acknowledged, and its contents if compaction may remove it. */
  public void recordEntry(
      int shard, long position, long createEpochMillis, String key, byte @Nullable [] json) {
    ackTimes.recordAck(shard, position);
    if (spec.hasCompaction()) {
      acknowledged.addEntry(
          shard,
          new ShardLogBuilder.Entry(
              position, origin.convertToMonotonic(createEpochMillis), key, json));
    }
  }

  /** Call when the load has stopped and the copies are at rest. */
  public void collectShards(FaultLog faultLog) {
    close();
    // The lowest shards are the busiest, so each goes into a different group.
    int groupCount = Math.ceilDiv(spec.shardCount(), SHARDS_PER_READ);
    Queue<List<Integer>> shardGroups =
        new ConcurrentLinkedQueue<>(
            listShards().stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> shard % groupCount, TreeMap::new, Collectors.toList()))
                .values());
    int readerCount =
        Math.min(
            Math.min(MAX_READER_COUNT, shardGroups.size()),
            Runtime.getRuntime().availableProcessors());
    Stream.generate(() -> startThread(() -> collectGroups(shardGroups, faultLog)))
        .limit(readerCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    isFollowing = false;
    followers.forEach(CompletableFuture::join);
  }

  private void followLog() {
    try (SourceLogReader reader = new SourceLogReader(spec, origin, acknowledged)) {
      reader.assignShards(followedShards);
      while (isFollowing) {
        reader.pollEntries();
        LockSupport.parkNanos(LOG_POLL_INTERVAL);
      }
    }
  }

  private void followRemovals(RemovalScanner scanner) {
    while (isFollowing) {
      long startTime = MonotonicClock.getNanos();
      scanner.scanReplicas();
      // A long log is scanned less often, so that the brokers stay free for the load.
      LockSupport.parkNanos(Math.max(Limits.SECOND, 4 * (MonotonicClock.getNanos() - startTime)));
    }
    scanner.scanReplicas();
  }

  private void followReplicas(ReplicaSampler sampler) {
    while (isFollowing) {
      sampler.sampleReplicas();
      LockSupport.parkNanos(Limits.SECOND);
    }
  }

  private void collectGroups(Queue<List<Integer>> shardGroups, FaultLog faultLog) {
    try (SourceLogReader reader = new SourceLogReader(spec, origin, acknowledged)) {
      for (List<Integer> group = shardGroups.poll(); group != null; group = shardGroups.poll()) {
        Map<Integer, ShardLogBuilder> builders =
            group.stream().collect(Collectors.toMap(shard -> shard, this::takeBuilder));
        reader.assignShards(builders);
        reader.readToHeads();
        builders.forEach((shard, builder) -> finishShard(shard, builder, faultLog));
      }
    }
  }

  private ShardLogBuilder takeBuilder(int shard) {
    ShardLogBuilder builder = followedShards.remove(shard);
    return builder == null ? new ShardLogBuilder() : builder;
  }

  private void finishShard(int shard, ShardLogBuilder builder, FaultLog faultLog) {
    spec.views().parallelStream()
        .map(RunSpec.View::name)
        .forEach(
            view ->
                Projection.findForView(view)
                    .ifPresent(
                        projection -> {
                          int host = faultLog.getOwners(view, shard).getLast().store().index();
                          try {
                            builder.compareStore(view, projection, readRows(host, view, shard));
                          } catch (IOException e) {
                            builder.addReadError(view, e.toString());
                          }
                        }));
    try {
      builder
          .build(position -> ackTimes.findAckTime(shard, position), removalsByShard.get(shard))
          .writeFile(spec.directory(), shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<String, List<String>> readRows(int host, String view, int shard) throws IOException {
    Map<String, List<String>> rows = new HashMap<>();
    URI url = spec.copyHostUrls().get(host);
    new CopyHostClient(url.getHost(), url.getPort())
        .dumpShard(
            View.parseName(view),
            shard,
            row -> rows.computeIfAbsent(row.key(), _ -> new ArrayList<>(1)).add(row.json()));
    return rows;
  }

  private List<Integer> listShards() {
    return IntStream.range(0, spec.shardCount()).boxed().toList();
  }

  private static CompletableFuture<Void> startThread(Runnable task) {
    return CompletableFuture.runAsync(
        task, Thread.ofPlatform().name("ground-truth").daemon()::start);
  }
}
