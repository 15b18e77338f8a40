package dev.catchup.connector.postgresql.follow;

import com.google.common.collect.Sets;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a position to DDL that changes rows without the feed. The rows keep their earlier
 * positions, so the history does not describe a copy that is behind the DDL.
 */
final class UnloggedChanges {
  /** The row of a system column keeps the ID of the transaction that created the relation. */
  private static final String ATTACHMENT_QUERY =
      """
      SELECT i.xmin, inhrelid FROM pg_inherits i
        JOIN pg_attribute a ON attrelid = inhrelid AND attnum = -1
      WHERE inhrelid = ANY (?::oid[]) AND i.xmin <> a.xmin
      """;

  private static final String SIZE_QUERY =
      """
      SELECT bool_or(relkind = 'p' OR pg_relation_size(oid) > 0) FROM pg_class
      WHERE oid = ANY (?::oid[])
      """;

  private final TableSession session;
  private final Map<String, Long> positionsByColumn = new HashMap<>();
  private Set<Long> checkedOids;

  UnloggedChanges(TableSession session, TableSchema schema) {
    this.session = session;
    checkedOids = schema.relations().oids();
  }

  /** See {@link SourceSink#setUnloggedChanges}. */
  Map<String, Long> getPositions() {
    return Map.copyOf(positionsByColumn);
  }

  /** Continues after another follower, whose relations are not known. */
  void restorePositions(Map<String, Long> positions) {
    positionsByColumn.putAll(positions);
    checkedOids = Set.of();
  }

  /**
   * A removed column keeps its position, so that a later column with its name counts as a change.
   *
   * @param earlierFileSignature from before {@code difference}
   */
  void recordColumns(
      SchemaSignature.Difference difference, TableSchema schema, long earlierFileSignature)
      throws SQLException, IOException {
    Set<String> names = new HashSet<>(difference.changedNames());
    if (!difference.addedNames().isEmpty()) {
      // A rewrite clears the initial value, which the rows' earlier versions then lack. The files
      // are read again, because schema has those from before its columns were read.
      TableSchema laterSchema =
          SchemaReader.readSchema(
              session.getConnection(), session.getTable().name(), schema.publication());
      boolean hasNewFiles = FollowerState.computeFileSignature(laterSchema) != earlierFileSignature;
      for (Column column : schema.columns()) {
        if (difference.addedNames().contains(column.name())
            && (positionsByColumn.containsKey(column.name())
                || (hasNewFiles && column.initialValue() == null))) {
          names.add(column.name());
        }
      }
    }
    if (!names.isEmpty()) {
      long position = session.readStatus().insertPosition();
      names.forEach(name -> positionsByColumn.put(name, position));
    }
  }

  void recordRows() throws SQLException {
    positionsByColumn.put(SourceSink.ALL_MEMBERS, session.readStatus().insertPosition());
  }

  /** The feed's earlier writes to a relation that is attached by now count as the table's. */
  void checkAttachments(TableSchema schema, RowListener listener) throws SQLException {
    Set<Long> oids = schema.relations().oids();
    if (oids.size() > 1 && !oids.equals(checkedOids)) {
      List<Long> attachedOids = new ArrayList<>();
      try (PreparedStatement statement =
          prepareQuery(ATTACHMENT_QUERY, List.copyOf(Sets.difference(oids, checkedOids)))) {
        for (ResultSet result = statement.executeQuery(); result.next(); ) {
          if (!listener.isDelivered(Integer.parseUnsignedInt(result.getString(1)))) {
            attachedOids.add(result.getLong(2));
          }
        }
      }
      try (PreparedStatement statement = prepareQuery(SIZE_QUERY, attachedOids)) {
        ResultSet result = statement.executeQuery();
        if (result.next() && result.getBoolean(1)) {
          recordRows();
        }
      }
    }
    checkedOids = oids;
  }

  private PreparedStatement prepareQuery(String query, List<Long> oids) throws SQLException {
    PreparedStatement statement = session.getConnection().prepareStatement(query);
    statement.setArray(1, session.getConnection().createArrayOf("int8", oids.toArray()));
    return statement;
  }
}
