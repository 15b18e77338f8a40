package dev.catchup.connector.kafka.source;

import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.SourceSink;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;

/** One agent's share of each broker's budget, for all of its readers. Thread-safe. */
public final class BrokerBudgets {
  private final long mibPerSecond;
  private final int agentCount;
  private final Map<Integer, ReadBudget> budgetsByBroker = new ConcurrentHashMap<>();

  public BrokerBudgets(long mibPerSecond, int agentCount) {
    this.mibPerSecond = mibPerSecond;
    this.agentCount = agentCount;
  }

  BrokerBudgets divideAmong(int newAgentCount) {
    return new BrokerBudgets(mibPerSecond, newAgentCount);
  }

  /** Returns whether {@code log} must wait for the budget, and states its progress if so. */
  boolean deferRead(PartitionLog log, TopicDescription description, SourceSink sink) {
    if (log.getBacklog().isEmpty()) {
      return false;
    }
    ReadBudget budget = getBudget(log, description);
    if (!budget.isExhausted()) {
      return false;
    }
    sink.markRebuilding(
        log.getPartition().partition(),
        budget.describeProgress(
            "the backlog of partition " + log.getPartition(), log.getBacklog().getReadFraction()));
    return true;
  }

  /** Charges the {@code records} that {@code log} has just read from {@code startOffset} on. */
  void chargeRead(
      PartitionLog log,
      long startOffset,
      List<ConsumerRecord<byte[], byte[]>> records,
      TopicDescription description) {
    double paidFraction = log.getBacklog().recordRead(startOffset, log.getNextOffset());
    if (paidFraction > 0) {
      long byteCount = 0;
      for (ConsumerRecord<byte[], byte[]> record : records) {
        byteCount += Math.max(0, record.serializedKeySize());
        byteCount += Math.max(0, record.serializedValueSize());
      }
      getBudget(log, description).chargeBytes((long) (paidFraction * byteCount * agentCount));
    }
  }

  private ReadBudget getBudget(PartitionLog log, TopicDescription description) {
    Node leader = PartitionFetcher.findLeader(log.getPartition(), description);
    return budgetsByBroker.computeIfAbsent(
        (leader == null ? Node.noNode() : leader).id(), _ -> new ReadBudget(mibPerSecond));
  }
}
