package dev.catchup.connector.postgresql.stream;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows which channels receive the changes of each relation that a slot has described. */
final class RelationRoutes {
  /** {@code lineage} has the OIDs of the relation and of each table that it is a part of. */
  private record Relation(ByteBuffer message, List<Long> lineage) {}

  private static final String LINEAGE_QUERY =
      """
      WITH RECURSIVE member(oid) AS (
        SELECT ?::oid UNION SELECT inhparent FROM pg_inherits JOIN member ON inhrelid = member.oid)
      TABLE member
      """;

  private final Connection connection;
  private final Map<Long, Relation> relationsByOid = new HashMap<>();
  private final ListMultimap<Long, TableChannel> channelsByRootOid = ArrayListMultimap.create();

  /** Caches {@link #listChannels}, which is called for each row. */
  private final Map<Long, List<TableChannel>> channelsByOid = new HashMap<>();

  RelationRoutes(Connection connection) {
    this.connection = connection;
  }

  List<TableChannel> listAllChannels() {
    return List.copyOf(channelsByRootOid.values());
  }

  List<TableChannel> listChannels(long oid) {
    return channelsByOid.computeIfAbsent(oid, this::resolveChannels);
  }

  /**
   * Returns false if the table has such a channel. The server describes a relation only once, so
   * the new channel starts with the descriptions that it has missed.
   */
  boolean addChannel(TableChannel channel) {
    if (channelsByRootOid.get(channel.getRootOid()).stream()
        .anyMatch(other -> other.isBackfill() == channel.isBackfill())) {
      return false;
    }
    channelsByRootOid.put(channel.getRootOid(), channel);
    channelsByOid.clear();
    relationsByOid.values().stream()
        .filter(relation -> relation.lineage().contains(channel.getRootOid()))
        .forEach(relation -> channel.addMessage(relation.message()));
    return true;
  }

  void removeChannel(TableChannel channel) {
    channelsByRootOid.remove(channel.getRootOid(), channel);
    channelsByOid.clear();
  }

  /** The server sends a relation message again after the relation is attached or detached. */
  void addRelation(long oid, ByteBuffer message) throws SQLException {
    List<Long> lineage = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(LINEAGE_QUERY)) {
      statement.setLong(1, oid);
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        lineage.add(result.getLong(1));
      }
    }
    relationsByOid.put(oid, new Relation(message, lineage));
    channelsByOid.remove(oid);
    listChannels(oid).forEach(channel -> channel.addMessage(message));
  }

  private List<TableChannel> resolveChannels(long oid) {
    Relation relation = relationsByOid.get(oid);
    return relation == null
        ? List.of()
        : relation.lineage().stream().map(channelsByRootOid::get).flatMap(List::stream).toList();
  }
}
