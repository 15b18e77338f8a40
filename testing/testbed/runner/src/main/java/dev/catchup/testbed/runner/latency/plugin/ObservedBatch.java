package dev.catchup.testbed.runner.latency.plugin;

import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.TransferResult;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts the entries of a reader and records its heads, on their way to the agent's batch. */
final class ObservedBatch implements SourceBatch.Consumer, SourceBatch.StateHolder {
  /** A head that is reached later than this after its request may have a backlog behind it. */
  private static final long MAX_HEAD_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private record ReachedHead(Head head, long reachedNanos) {}

  private final Map<ShardId, ReachedHead> headsByShard = new HashMap<>();
  private final @Nullable MirrorLog mirror;
  private @Nullable SourceBatch agentBatch;
  private long entryCount;
  private long headCount;

  ObservedBatch(@Nullable MirrorLog mirror) {
    this.mirror = mirror;
  }

  /** Until this is called, all that the reader delivers is discarded. */
  void setAgentBatch(SourceBatch batch) {
    agentBatch = batch;
  }

  long getEntryCount() {
    return entryCount;
  }

  long getHeadCount() {
    return headCount;
  }

  void resetCounts() {
    headCount = 0;
    entryCount = 0;
  }

  /** Returns whether the backlog that {@code shard} had at {@code nanos} has been read. */
  boolean isAtHead(ShardId shard, long nanos) {
    ReachedHead last = headsByShard.get(shard);
    return last != null
        && last.head().requestedNanos() - nanos > 0
        && last.reachedNanos() - last.head().requestedNanos() < MAX_HEAD_DELAY_NANOS;
  }

  /** Makes the store appear idle, so that the agent's standby keeps following it. */
  void repeatHeads(Set<ShardId> shards) {
    long nowNanos = System.nanoTime();
    for (ShardId shard : shards) {
      ReachedHead last = headsByShard.get(shard);
      if (last != null && agentBatch != null) {
        Head head = last.head();
        agentBatch
            .getShard(shard)
            .addEvent(new Head(head.position(), nowNanos, head.resumeToken(), head.conditions()));
      }
    }
  }

  @Override
  public void acceptEntries(ShardId shard, List<SourceEntry> entries, int byteCount) {
    entryCount += entries.size();
    if (mirror != null) {
      entries.forEach(entry -> mirror.addEntry(shard, entry));
    }
    if (agentBatch != null) {
      SourceBatch.Shard target = agentBatch.getShard(shard);
      for (SourceEntry entry : entries) {
        target.appendEntry(
            entry.position(), entry.key(), entry.document(), entry.commitTimeMillis());
      }
    }
  }

  @Override
  public void acceptEvent(ShardId shard, SourceEvent event) {
    if (event instanceof Head head) {
      headCount++;
      if (mirror != null) {
        mirror.addHead(shard, head.position());
      }
      headsByShard.put(shard, new ReachedHead(head, System.nanoTime()));
    }
    if (agentBatch != null) {
      agentBatch.getShard(shard).addEvent(event);
    }
  }

  @Override
  public TransferResult requestTransfer(ShardId shard, String historyId, long minPosition) {
    return agentBatch == null
        ? new TransferResult.Unavailable()
        : agentBatch.getShard(shard).requestTransfer(historyId, minPosition);
  }

  @Override
  public BitSet findContradictions(ShardId shard, List<SourceEntry> records) {
    return agentBatch == null
        ? new BitSet()
        : agentBatch.getShard(shard).findContradictions(records);
  }
}
