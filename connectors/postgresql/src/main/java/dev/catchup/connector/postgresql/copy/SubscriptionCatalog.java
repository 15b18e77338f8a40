package dev.catchup.connector.postgresql.copy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The subscriptions of a copy's database, read once for all of its tables. */
final class SubscriptionCatalog {
  /** A row of pg_subscription_rel; {@code synchronizedPosition} ends its initial copy. */
  record Relation(
      String name,
      String originName,
      boolean isReady,
      long synchronizedPosition,
      String slotName) {}

  /** Each change of a relation's state replaces its row, and so its xmin. */
  private static final String STATUS_QUERY =
      """
      SELECT (SELECT concat(count(*), '/', sum(hashtextextended(concat(srrelid, '/', xmin), 0)))
          FROM pg_subscription_rel),
        'pg_' || subid, max(latest_end_lsn - '0/0')
      FROM (SELECT) one LEFT JOIN pg_stat_subscription ON relid IS NULL AND leader_pid IS NULL
      GROUP BY subid
      """;

  private static final String RELATION_QUERY =
      """
      SELECT srrelid, srrelid::regclass, 'pg_' || srsubid, srsubstate = 'r',
        coalesce(srsublsn - '0/0', 0), coalesce(subslotname, '')
      FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
      """;

  private static final String STORED_PROGRESS_QUERY =
      """
      SELECT greatest(max(remote_lsn), '0/0') - '0/0' FROM pg_show_replication_origin_status()
      WHERE external_id = ?
      """;

  private static final String PRIVILEGE_QUERY =
      "SELECT has_function_privilege('pg_show_replication_origin_status()', 'execute')";

  private final Connection connection;
  private final ListMultimap<Long, Relation> relationsByOid = ArrayListMultimap.create();
  private final Map<String, Long> workerPositionsByOrigin = new HashMap<>();
  private final Map<String, OptionalLong> storedPositionsByOrigin = new HashMap<>();
  private String version = "";
  private boolean isCurrent;

  SubscriptionCatalog(Connection connection) {
    this.connection = connection;
  }

  /** Returns a text that changes with the state of any relation, as of the last read. */
  String getVersion() {
    return version;
  }

  /** Makes the next call read the server again. */
  void beginRead() {
    isCurrent = false;
  }

  /** Returns the relations of a table that some subscription writes. */
  List<Relation> listRelations(TableSchema schema) throws SQLException {
    if (!isCurrent) {
      readStatus();
      isCurrent = true;
    }
    return schema.relations().oids().stream()
        .flatMap(oid -> relationsByOid.get(oid).stream())
        .toList();
  }

  /** Names a relation of the table that is still in its initial synchronization. */
  Optional<String> findUnreadyRelation(TableSchema schema) throws SQLException {
    return listRelations(schema).stream()
        .filter(relation -> !relation.isReady())
        .map(Relation::name)
        .findFirst();
  }

  /** Follows {@link #listRelations}. Returns {@link Positions#NONE} if no worker reports. */
  long getWorkerPosition(String originName) {
    return workerPositionsByOrigin.getOrDefault(originName, Positions.NONE);
  }

  /** Returns empty if the role may not read the origin's progress. */
  OptionalLong findStoredPosition(String originName) throws SQLException {
    OptionalLong position = storedPositionsByOrigin.get(originName);
    if (position == null) {
      position = readStoredPosition(originName);
      storedPositionsByOrigin.put(originName, position);
    }
    return position;
  }

  private void readStatus() throws SQLException {
    workerPositionsByOrigin.clear();
    storedPositionsByOrigin.clear();
    // The relations are at least as new as the positions, so none counts as ready after it was
    // added again. A position that is older than a relation's initial copy only claims less.
    String readVersion = readWorkers();
    if (!readVersion.equals(version)) {
      readRelations();
      version = readVersion;
    }
  }

  private String readWorkers() throws SQLException {
    String readVersion = "";
    try (PreparedStatement statement = connection.prepareStatement(STATUS_QUERY)) {
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        readVersion = result.getString(1);
        long position = result.getLong(3);
        long workerPosition = result.wasNull() ? Positions.NONE : position;
        workerPositionsByOrigin.put(result.getString(2), workerPosition);
      }
    }
    return readVersion;
  }

  private void readRelations() throws SQLException {
    version = "";
    relationsByOid.clear();
    try (PreparedStatement statement = connection.prepareStatement(RELATION_QUERY)) {
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        relationsByOid.put(
            result.getLong(1),
            new Relation(
                result.getString(2),
                result.getString(3),
                result.getBoolean(4),
                result.getLong(5),
                result.getString(6)));
      }
    }
  }

  private OptionalLong readStoredPosition(String originName) throws SQLException {
    try (PreparedStatement privilegeQuery = connection.prepareStatement(PRIVILEGE_QUERY);
        PreparedStatement progressQuery = connection.prepareStatement(STORED_PROGRESS_QUERY)) {
      ResultSet privilege = privilegeQuery.executeQuery();
      if (!privilege.next() || !privilege.getBoolean(1)) {
        return OptionalLong.empty();
      }
      progressQuery.setString(1, originName);
      ResultSet progress = progressQuery.executeQuery();
      return OptionalLong.of(progress.next() ? progress.getLong(1) : 0);
    }
  }
}
