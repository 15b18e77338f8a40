package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.source.BrokerChannel.Item;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.source.SourceBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Node;

/** One agent's share of each broker's budget, for all of its readers. Thread-safe. */
public final class BrokerBudgets {
  /**
   * The next read of a broker's backlogs; it may have no item.
   *
   * @param delayNanos the time until the budget admits another
   */
  record Plan(List<Item> items, int maxByteCount, long delayNanos) {}

  /** The budget is spent in even fetches of this size, since a burst delays the writers. */
  private static final int MIN_STEP_BYTE_COUNT = 256 << 10;

  /** A higher budget makes the fetches larger instead of more frequent. */
  private static final long MAX_STEPS_PER_SECOND = 32;

  /** Less is not worth a fetch of its own, which may return a larger batch. */
  private static final int MIN_FREE_BYTE_COUNT = 64 << 10;

  /** So much is read before the next interval. */
  private static final int URGENT_FREE_BYTE_COUNT = 2 << 20;

  /** Bounds the broker's work for the partitions that a response has no room for. */
  private static final int MAX_PAID_PARTITION_COUNT = 256;

  private final long mibPerSecond;
  private final int agentCount;
  private final Map<Integer, ReadBudget> budgetsByBroker = new ConcurrentHashMap<>();

  public BrokerBudgets(long mibPerSecond, int agentCount) {
    this.mibPerSecond = mibPerSecond;
    this.agentCount = agentCount;
  }

  int getAgentCount() {
    return agentCount;
  }

  BrokerBudgets divideAmong(int newAgentCount) {
    return new BrokerBudgets(mibPerSecond, newAgentCount);
  }

  /**
   * Gives each of {@code partitions} the bytes that it may read free of charge, and the earlier
   * ones one step of the budget. The others state their progress.
   *
   * @param isDue whether an interval has begun since the last read
   */
  Plan planRead(
      Node broker,
      List<PartitionReader> partitions,
      boolean isDue,
      int maxByteCount,
      SourceBatch output) {
    ReadBudget budget = getBudget(broker);
    long delayNanos = budget.getDelayNanos();
    long stepByteCount =
        delayNanos > 0
            ? 0
            : Math.max(
                MIN_STEP_BYTE_COUNT,
                budget.getBytesPerSecond() / agentCount / MAX_STEPS_PER_SECOND);
    List<PartitionReader> freePartitions = new ArrayList<>();
    List<PartitionReader> paidPartitions = new ArrayList<>();
    boolean isUrgent = false;
    boolean hasSizeCheck = false;
    for (PartitionReader partition : partitions) {
      long freeByteCount = partition.countFreeBytes();
      boolean isSizeCheck = partition.needsSizeCheck();
      if (freeByteCount >= MIN_FREE_BYTE_COUNT) {
        freePartitions.add(partition);
        isUrgent |=
            partition.isUrgent() && (stepByteCount > 0 || freeByteCount >= URGENT_FREE_BYTE_COUNT);
      } else if (stepByteCount > 0
          && paidPartitions.size() < MAX_PAID_PARTITION_COUNT
          && !(isSizeCheck && hasSizeCheck)) {
        paidPartitions.add(partition);
        isUrgent |= partition.isUrgent();
        hasSizeCheck |= isSizeCheck;
      }
      if (stepByteCount == 0) {
        partition.reportProgress(budget, output);
      }
    }
    List<Item> items = new ArrayList<>();
    long totalByteCount = stepByteCount;
    if (isDue || isUrgent) {
      freePartitions.addAll(paidPartitions);
      for (PartitionReader partition : freePartitions) {
        long byteCount = Math.min(partition.countFreeBytes(), maxByteCount / 2);
        totalByteCount += byteCount;
        items.add(partition.createRequest(Math.clamp(byteCount + stepByteCount, 0, maxByteCount)));
      }
    }
    if (isDue) {
      partitions.stream()
          .filter(PartitionReader::needsNewHead)
          .forEach(partition -> items.add(partition.createVerification()));
    }
    return new Plan(
        items,
        Math.clamp(totalByteCount, 0, maxByteCount),
        delayNanos > 0 ? delayNanos : Long.MAX_VALUE);
  }

  /** Returns the time until the budget of {@code broker} admits another read. */
  long getDelayNanos(Node broker) {
    return getBudget(broker).getDelayNanos();
  }

  /** Every agent is taken to read as much. */
  void chargeBytes(Node broker, long byteCount) {
    if (byteCount > 0) {
      getBudget(broker).chargeBytes(byteCount * agentCount);
    }
  }

  private ReadBudget getBudget(Node broker) {
    return budgetsByBroker.computeIfAbsent(broker.id(), _ -> new ReadBudget(mibPerSecond));
  }
}
