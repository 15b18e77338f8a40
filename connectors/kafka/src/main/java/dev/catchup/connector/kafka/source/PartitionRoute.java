package dev.catchup.connector.kafka.source;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Where a partition is read, by one description of its topic.
 *
 * @param partitionCount of the topic
 * @param otherReplicas the brokers that can become the leader; {@link Node#noNode} for each that is
 *     offline
 * @param followers those that are in sync
 */
record PartitionRoute(
    TopicPartition partition,
    Uuid topicId,
    int partitionCount,
    Node leader,
    int leaderEpoch,
    List<Node> otherReplicas,
    List<Node> followers) {
  boolean hasSameLeader(PartitionRoute other) {
    return leaderEpoch == other.leaderEpoch && leader.equals(other.leader);
  }
}
