package dev.catchup.connector.kafka.source;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;

/** The followers that may fill the holes of one partition, until its reader reaches the head. */
final class FollowerSelection {
  private final Set<Node> corruptFollowers = new HashSet<>();

  /**
   * The follower that has supplied a record. It must fill every later hole too, because the
   * tombstone of that record may have expired on all other replicas.
   */
  private @Nullable Node pinnedFollower;

  List<Node> listCandidates(TopicPartitionInfo partition) {
    if (pinnedFollower != null) {
      return List.of(pinnedFollower);
    }
    return partition.isr().stream()
        .filter(node -> !node.isEmpty() && !node.equals(partition.leader()))
        .filter(node -> !corruptFollowers.contains(node))
        .toList();
  }

  boolean isPinned() {
    return pinnedFollower != null;
  }

  void pinFollower(Node follower) {
    pinnedFollower = follower;
  }

  void unpinFollower() {
    pinnedFollower = null;
  }

  void excludeFollower(Node follower) {
    corruptFollowers.add(follower);
  }

  void resetSelection() {
    unpinFollower();
    corruptFollowers.clear();
  }
}
