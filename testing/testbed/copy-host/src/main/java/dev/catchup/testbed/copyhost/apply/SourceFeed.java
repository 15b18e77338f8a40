package dev.catchup.testbed.copyhost.apply;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.copyhost.source.LogBatch;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.source.LogFetcher;
import dev.catchup.testbed.copyhost.source.SourceLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Fills the queues of all view-shards. One consumer follows the head of each shard for all views. A
 * view-shard that is behind it is served by its view's own consumer until it reaches the head.
 */
public final class SourceFeed implements AutoCloseable {
  private static final Duration TAIL_INTERVAL = Duration.ofMillis(200);
  private static final Duration HISTORY_INTERVAL = Duration.ofMillis(100);
  private static final Duration BACKLOG_INTERVAL = Duration.ofMillis(10);
  private static final long TAIL_BACKLOG_BYTES = 48 << 20;

  /** Low enough that history alone never reaches the limit at which the tail waits. */
  private static final long HISTORY_BACKLOG_BYTES = 16 << 20;

  private static final long FULL_TAIL_BATCH_BYTES = 6 << 20;
  private static final long FULL_HISTORY_BATCH_BYTES = 256 << 10;

  /** After a restart, views within this many entries of the foremost share the tail consumer. */
  private static final long MAX_SHARED_REPLAY_ENTRIES = 100_000;

  private final SourceLog source;
  private final List<ViewApplier> appliers;
  private final LogFetcher tailFetcher;
  private final Map<View, LogFetcher> historyFetchers = new ConcurrentHashMap<>();
  private final Map<Integer, Long> tailOffsets = new ConcurrentHashMap<>();
  private final List<BackgroundLoop> loops = new ArrayList<>();

  public SourceFeed(SourceLog source, List<ViewApplier> appliers) {
    this.source = source;
    this.appliers = appliers;
    tailFetcher = source.openFetcher(SourceLog.FetchMode.TAIL);
    loops.add(new BackgroundLoop("fetch-tail", this::fetchTail));
    for (ViewApplier applier : appliers) {
      loops.add(
          new BackgroundLoop("fetch-" + applier.getView().getName(), () -> fetchHistory(applier)));
    }
  }

  public void start() {
    loops.forEach(BackgroundLoop::start);
  }

  @Override
  public void close() {
    loops.forEach(BackgroundLoop::close);
    tailFetcher.close();
    historyFetchers.values().forEach(LogFetcher::close);
  }

  private Duration fetchTail() {
    if (appliers.stream().anyMatch(applier -> getBacklogBytes(applier) > TAIL_BACKLOG_BYTES)) {
      return BACKLOG_INTERVAL;
    }
    Map<Integer, List<EntryQueue>> queuesByShard = new HashMap<>();
    for (ViewApplier applier : appliers) {
      for (ViewShard shard : applier.listShards()) {
        queuesByShard.computeIfAbsent(shard.getId(), _ -> new ArrayList<>()).add(shard.getQueue());
      }
    }
    tailOffsets.keySet().retainAll(queuesByShard.keySet());
    queuesByShard.forEach(
        (shard, queues) -> tailOffsets.computeIfAbsent(shard, _ -> chooseStartOffset(queues)));
    if (tailOffsets.isEmpty()) {
      return TAIL_INTERVAL;
    }
    long byteCount = 0;
    for (LogBatch batch : tailFetcher.fetchBatches(tailOffsets)) {
      requireNonNull(queuesByShard.get(batch.shard())).forEach(queue -> queue.offerBatch(batch));
      tailOffsets.put(batch.shard(), batch.endOffset());
      byteCount += estimateBytes(batch);
    }
    return byteCount > FULL_TAIL_BATCH_BYTES ? BACKLOG_INTERVAL : TAIL_INTERVAL;
  }

  private Duration fetchHistory(ViewApplier applier) {
    if (getBacklogBytes(applier) > HISTORY_BACKLOG_BYTES) {
      return BACKLOG_INTERVAL;
    }
    Map<Integer, EntryQueue> queues = new HashMap<>();
    Map<Integer, Long> offsets = new HashMap<>();
    for (ViewShard shard : applier.listShards()) {
      long tailOffset = tailOffsets.getOrDefault(shard.getId(), 0L);
      long offset = shard.getQueue().getNextOffset();
      if (offset < tailOffset && shard.getQueue().hasCapacity()) {
        queues.put(shard.getId(), shard.getQueue());
        offsets.put(shard.getId(), offset);
      }
    }
    if (offsets.isEmpty()) {
      return HISTORY_INTERVAL;
    }
    LogFetcher fetcher =
        historyFetchers.computeIfAbsent(
            applier.getView(), _ -> source.openFetcher(SourceLog.FetchMode.HISTORY));
    boolean hasFullBatch = false;
    for (LogBatch batch : fetcher.fetchBatches(offsets)) {
      requireNonNull(queues.get(batch.shard())).offerBatch(batch);
      hasFullBatch |= estimateBytes(batch) > FULL_HISTORY_BATCH_BYTES;
    }
    return hasFullBatch ? Duration.ZERO : HISTORY_INTERVAL;
  }

  private static long chooseStartOffset(List<EntryQueue> queues) {
    List<Long> offsets = queues.stream().map(EntryQueue::getNextOffset).sorted().toList();
    return offsets.stream()
        .filter(offset -> offsets.getLast() - offset <= MAX_SHARED_REPLAY_ENTRIES)
        .findFirst()
        .orElseThrow();
  }

  private static long getBacklogBytes(ViewApplier applier) {
    return applier.listShards().stream().mapToLong(s -> s.getQueue().getBacklogBytes()).sum();
  }

  private static long estimateBytes(LogBatch batch) {
    return batch.entries().stream().mapToLong(LogEntry::estimateHeapBytes).sum();
  }
}
