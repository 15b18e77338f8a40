package dev.catchup.testbed.runner.network;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.PartitionScope;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The network partitions in force. Thread-safe. */
public final class PartitionTable {
  private final List<Partition> partitions = new CopyOnWriteArrayList<>();

  /** {@code node} cannot exchange data with the peers in {@code scope}. */
  public record Partition(Node node, PartitionScope scope) {
    boolean isCutOffFrom(Node peer) {
      return switch (scope) {
        case ALL -> true;
        case SOURCES -> peer.role() == Role.SOURCE || peer.role() == Role.SOURCE_AGENT;
        case MONITORS -> peer.role() == Role.MONITOR;
      };
    }

    boolean blocksLink(@Nullable Node client, Node server) {
      if (client == null) {
        // Status clients must still reach a partitioned monitor, to check what it answers.
        return node.equals(server) && server.role() == Role.SOURCE && scope == PartitionScope.ALL;
      }
      return !client.equals(server)
          && ((node.equals(client) && isCutOffFrom(server))
              || (node.equals(server) && isCutOffFrom(client)));
    }
  }

  public void addPartition(Partition partition) {
    partitions.add(partition);
  }

  public void removePartition(Partition partition) {
    partitions.remove(partition);
  }

  /** Returns whether the link is cut; {@code client} is null for a process that is not a node. */
  public boolean isLinkBlocked(@Nullable Node client, Node server) {
    return partitions.stream().anyMatch(partition -> partition.blocksLink(client, server));
  }
}
