package dev.catchup.connector.postgresql.repair;

import dev.catchup.connector.postgresql.copy.PostgresCopy;
import dev.catchup.connector.postgresql.copy.WatermarkSource;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerSettings;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.repair.RepairConnector;
import dev.catchup.spi.repair.TablePair;
import dev.catchup.spi.source.Source;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** The database of a copy's {@code repair.url}. */
public record PostgresRepairTarget(Database database, PostgresCopy copy, Set<String> ignoredColumns)
    implements RepairConnector.Target {
  private static final String IDENTITY_QUERY =
      "SELECT concat_ws('/', system_identifier, pg_is_in_recovery(), %s) FROM pg_control_system()"
          .formatted(ServerSettings.DATABASE_ID);

  /** A session is idle while the repair waits, and the size of its arrays decides each plan. */
  private static final String READER_SETTINGS =
      "SET idle_session_timeout = 0; SET plan_cache_mode = force_custom_plan;"
          + " SET application_name = 'catchup repair'";

  /**
   * As in a subscription's worker, neither ordinary triggers nor foreign-key actions run. A wait
   * for a lock ends before the server looks for a deadlock, whose victim could be the applier. A
   * commit that waited for a synchronous standby would keep its locks, also without a client.
   */
  private static final String WRITER_SETTINGS =
      """
      SET session_replication_role = replica; SET lock_timeout = '100ms';
      SET default_transaction_read_only = off; SET synchronous_commit = local;
      SET idle_in_transaction_session_timeout = %1$d; SET tcp_user_timeout = %1$d
      """
          .formatted(TablePair.LOCK_RELEASE_TIMEOUT.toMillis());

  private static final String SYSTEM_ID_QUERY =
      """
      SELECT concat(system_identifier, '-', ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint)
      FROM pg_control_system()
      """;

  private static final String ENCODING_QUERY = "SHOW server_encoding";

  private static final String UPSTREAM_SLOT_QUERY =
      """
      SELECT subslotname FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid
      WHERE srrelid = ANY (?::oid[])
      """;

  @Override
  public TablePair<?> openTables(Source source, ShardId shard, String historyId)
      throws IOException {
    if (copy.watermarkSource() == WatermarkSource.REPLAY) {
      throw new ConfigurationMismatchException(
          "a physical standby accepts no writes; create it again from a base backup");
    }
    if (!copy.hasSourceRows()) {
      throw new ConfigurationMismatchException(
          "the copy's options give its rows another form than the source's; use repair.webhook_url");
    }
    PostgresSource postgresSource = (PostgresSource) source;
    List<Connection> connections = new ArrayList<>();
    try {
      Connection primary = openConnection(postgresSource.getPrimary(), "the source", connections);
      SourceLog log = new SourceLog(postgresSource.getPrimary(), primary);
      Connection reader = openConnection(copy.locator().getDatabase(), "the copy", connections);
      Connection writer = openConnection(database, "repair.url", connections);
      checkIdentity(primary, reader, writer);
      TableSchema sourceSchema =
          SchemaReader.readSchema(primary, postgresSource.getTable(shard).name(), "");
      checkHistory(primary, sourceSchema, historyId);
      TableSchema copySchema =
          SchemaReader.readUnpublishedSchema(reader, copy.locator().locateTable(shard).name());
      SourceCheck sourceCheck =
          copy.watermarkSource() == WatermarkSource.SUBSCRIPTION
              ? SourceCheck.forSubscription(primary, reader, copySchema)
              : new SourceCheck(primary, "");
      sourceCheck.checkSlots();
      checkDirection(primary, sourceSchema, reader);
      checkEncodings(primary, reader);
      Set<String> storedNames =
          Set.copyOf(
              SchemaReader.readUnpublishedSchema(primary, sourceSchema.name())
                  .selectPublishedColumns()
                  .listColumnNames());
      ColumnMapping mapping =
          ColumnMapping.mapColumns(sourceSchema, storedNames, copySchema, ignoredColumns);
      if (copy.watermarkSource() == WatermarkSource.SUBSCRIPTION) {
        SubscriptionScope.checkPublications(primary, reader, mapping);
      }
      // The idle timeout stops at a request's first message. A simple query has no other.
      writer
          .unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.SIMPLE);
      Database.executeStatement(writer, WRITER_SETTINGS);
      return new PostgresTablePair(
          log, sourceCheck, mapping, primary, writer, reader, copy.watermarkSource());
    } catch (SQLException e) {
      connections.forEach(Database::abortConnection);
      throw Failures.convertException(e);
    } catch (IOException | RuntimeException e) {
      connections.forEach(Database::abortConnection);
      throw e;
    }
  }

  private static Connection openConnection(Database target, String role, List<Connection> opened)
      throws IOException {
    try {
      opened.add(target.openConnection());
      Database.executeStatement(opened.getLast(), READER_SETTINGS);
      return opened.getLast();
    } catch (SQLException e) {
      throw new IOException("cannot connect to %s: %s".formatted(role, e.getMessage()), e);
    }
  }

  /** The writer's session is read-only until this has passed. */
  private static void checkIdentity(Connection primary, Connection reader, Connection writer)
      throws SQLException, IOException {
    String writerId = queryText(writer, IDENTITY_QUERY);
    if (writerId.equals(queryText(primary, IDENTITY_QUERY))) {
      throw new ConfigurationMismatchException(
          "repair.url names the source's own database, to which a repair never writes");
    }
    if (!writerId.equals(queryText(reader, IDENTITY_QUERY))) {
      throw new ConfigurationMismatchException(
          "repair.url names another server or database than the copy's options.url");
    }
  }

  static String queryText(Connection connection, String query) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      ResultSet result = statement.executeQuery();
      result.next();
      return result.getString(1);
    }
  }

  private static void checkHistory(Connection primary, TableSchema schema, String auditedId)
      throws SQLException, IOException {
    String historyId = queryText(primary, SYSTEM_ID_QUERY) + "-" + schema.getOid();
    if (!(auditedId + ".").startsWith(historyId + ".")) {
      throw new RepairConnector.WrongSourceException(
          "%s has the history %s, but the verdict has %s"
              .formatted(schema.name(), historyId, auditedId));
    }
  }

  /** Replication converts nothing from or to SQL_ASCII, while a repair passes UTF-8. */
  private static void checkEncodings(Connection primary, Connection reader)
      throws SQLException, IOException {
    List<String> encodings =
        List.of(queryText(primary, ENCODING_QUERY), queryText(reader, ENCODING_QUERY));
    if (encodings.contains("SQL_ASCII") && !Set.of("SQL_ASCII", "UTF8").containsAll(encodings)) {
      throw new ConfigurationMismatchException(
          "the source has the encoding %s and the copy %s, so a repair could not write or find the applier's bytes"
              .formatted(encodings.getFirst(), encodings.getLast()));
    }
  }

  /** A write to the copy has no replication origin, so any subscriber of the copy applies it. */
  private static void checkDirection(Connection primary, TableSchema schema, Connection reader)
      throws SQLException, IOException {
    try (PreparedStatement subscriptions = primary.prepareStatement(UPSTREAM_SLOT_QUERY);
        PreparedStatement slots =
            reader.prepareStatement("SELECT FROM pg_replication_slots WHERE slot_name = ?")) {
      subscriptions.setArray(1, primary.createArrayOf("int8", schema.relations().oids().toArray()));
      for (ResultSet result = subscriptions.executeQuery(); result.next(); ) {
        slots.setString(1, result.getString(1));
        if (slots.executeQuery().next()) {
          throw new ConfigurationMismatchException(
              "the source subscribes to the copy through the slot %s, so a repair would reach the source"
                  .formatted(result.getString(1)));
        }
      }
    }
  }
}
