package dev.catchup.connector.mysql.repair;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.repair.RepairConnector;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The role of a replica's server.
 *
 * @param channels the rows of SHOW REPLICA STATUS
 */
record ReplicaStatus(boolean isReadOnly, List<List<String>> channels) {
  private static final int HOST_INDEX = 1;
  private static final int PORT_INDEX = 3;
  private static final int RECEIVER_STATE_INDEX = 10;
  private static final int APPLIER_STATE_INDEX = 11;

  static ReplicaStatus readStatus(Session replica) throws IOException {
    return new ReplicaStatus(
        replica.queryRows("SELECT @@global.read_only").getFirst().getFirst().equals("1"),
        replica.queryRows("SHOW REPLICA STATUS"));
  }

  /** A clone of the source has its transactions, and may have its UUID, but has no replica. */
  void checkSource(Session primary) throws IOException {
    if (channels.isEmpty() && !isReadOnly) {
      throw new ConfigurationMismatchException(
          "the copy's server accepts writes and replicates from no server, so it may be the new primary");
    }
    String uuid = primary.queryRows("SELECT @@server_uuid").getFirst().getFirst();
    boolean isDisconnected =
        channels.isEmpty()
            || channels.stream()
                .anyMatch(
                    row -> row.contains(uuid) && !row.get(RECEIVER_STATE_INDEX).equals("Yes"));
    if (!isDisconnected && primary.queryRows("SHOW REPLICAS").isEmpty()) {
      throw new RepairConnector.WrongSourceException("no replica is connected to it");
    }
  }

  void checkFilters(TableName table) throws IOException {
    if (!channels.isEmpty()
        && channels.stream().noneMatch(row -> new ReplicationFilter(row).appliesTable(table))) {
      throw new ConfigurationMismatchException(
          "the replica's filters ignore %s, so the copy is not meant to have the source's rows; if it is, correct them first"
              .formatted(table));
    }
  }

  Set<String> listFacts() {
    Set<String> facts = new HashSet<>();
    if (isReadOnly) {
      facts.add("the copy's server is read-only");
    }
    for (List<String> channel : channels) {
      String source = channel.get(HOST_INDEX) + ":" + channel.get(PORT_INDEX);
      facts.add("the copy is a replica of " + source);
      if (channel.get(APPLIER_STATE_INDEX).equals("Yes")) {
        facts.add("the copy applies the transactions of " + source);
      }
    }
    return facts;
  }
}
