package dev.catchup.connector.mysql.repair;

import com.github.shyiko.mysql.binlog.network.ServerException;
import com.google.common.io.Closer;
import dev.catchup.connector.mysql.copy.GtidWatermark;
import dev.catchup.connector.mysql.copy.MysqlCopy;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.source.MysqlSource;
import dev.catchup.connector.mysql.table.SchemaReader;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.mysql.table.TimeZoneDependence;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.repair.RepairConnector;
import dev.catchup.spi.repair.TablePair;
import dev.catchup.spi.source.Source;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The server of a copy's {@code repair.url}. */
public record MysqlRepairTarget(ServerOptions server, MysqlCopy copy, Set<String> ignoredColumns)
    implements RepairConnector.Target {
  private static final String UUID_QUERY = "SELECT @@server_uuid";

  /**
   * As in a replica's applier, no foreign-key action runs, and a zero is no request for an ID. The
   * timeouts release the locks of a repair that is cut off inside a message.
   */
  private static final String WRITER_SETTINGS =
      ("SET foreign_key_checks = 0, innodb_lock_wait_timeout = 1, sql_safe_updates = 0,"
              + " sql_mode = 'ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO',"
              + " net_read_timeout = %1$d, net_write_timeout = %1$d")
          .formatted(TablePair.LOCK_RELEASE_TIMEOUT.toSeconds());

  public static MysqlRepairTarget parseOptions(
      Options options, MysqlCopy copy, Set<String> ignoredColumns) {
    ServerOptions server = ServerOptions.parseOptions(options, ServerOptions.URL);
    if (server.hosts().size() > 1) {
      throw new InvalidOptionException(ServerOptions.URL, "repair.url must have one host");
    }
    return new MysqlRepairTarget(server, copy, ignoredColumns);
  }

  @Override
  public TablePair<?> openTables(Source source, ShardId shard, String historyId)
      throws IOException {
    if (!copy.positionColumn().isEmpty()) {
      throw new ConfigurationMismatchException(
          "the copy has a position_column, which only its applier can write; use repair.webhook_url");
    }
    MysqlSource mysqlSource = (MysqlSource) source;
    TableName sourceName = mysqlSource.locateTable(shard);
    if (!historyId.startsWith(MysqlSource.formatHistoryId(shard, sourceName))) {
      throw new RepairConnector.WrongSourceException("the verdict is not about " + sourceName);
    }
    Closer closer = Closer.create();
    try {
      HostSelector sourceHosts = closer.register(new HostSelector(mysqlSource.getServer(), true));
      Session primary = sourceHosts.getSession();
      Session reader = closer.register(copy.openSession());
      Session writer = closer.register(Session.openSession(server, server.hosts().getFirst()));
      checkIdentity(primary, reader, writer);
      checkWatermarkSource(primary);
      TableName name = copy.locator().locateTable(shard);
      checkTable(writer, name);
      TableSchema copySchema = SchemaReader.readSchema(writer, name);
      checkIndexes(writer, copySchema);
      writer.queryRows(WRITER_SETTINGS);
      if (copy.isReplica()) {
        ReplicaStatus status = ReplicaStatus.readStatus(reader);
        status.checkSource(primary);
        status.checkFilters(name);
        disableBinlog(writer);
      }
      return new MysqlTablePair(
          ColumnMapping.mapColumns(
              SchemaReader.readSchema(primary, sourceName), copySchema, ignoredColumns),
          sourceHosts,
          primary,
          writer,
          reader,
          copy.watermarkQuery().map(query -> closer.register(new GtidWatermark(query))),
          closer);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  private static void checkIdentity(Session primary, Session reader, Session writer)
      throws IOException {
    if (writer.queryRows(UUID_QUERY).equals(primary.queryRows(UUID_QUERY))) {
      throw new ConfigurationMismatchException(
          "repair.url names the source's own server, to which a repair never writes");
    }
    if (!writer.queryRows(UUID_QUERY).equals(reader.queryRows(UUID_QUERY))) {
      throw new ConfigurationMismatchException(
          "repair.url names another server than the copy's options.url");
    }
    if (writer.queryRows("SELECT @@super_read_only").getFirst().getFirst().equals("1")) {
      throw new ConfigurationMismatchException(
          "the copy has super_read_only = ON; turn it off for the repair, and keep read_only = ON");
    }
  }

  /**
   * The watermark then counts this server's GTIDs, and so passes only a head of the copy's source.
   */
  private void checkWatermarkSource(Session primary) throws IOException {
    if (copy.watermarkQuery().isEmpty()) {
      return;
    }
    try (HostSelector hosts = new HostSelector(copy.watermarkQuery().get().source(), true)) {
      if (!hosts.getSession().queryRows(UUID_QUERY).equals(primary.queryRows(UUID_QUERY))) {
        throw new RepairConnector.WrongSourceException(
            "the copy's source_url names another server");
      }
    }
  }

  /** No session can disable triggers, and only a user with the privilege TRIGGER sees them. */
  private static void checkTable(Session writer, TableName name) throws IOException {
    String schema = Pattern.quote(Session.quoteIdentifier(name.schema()));
    Pattern grant =
        Pattern.compile(
            "GRANT (ALL PRIVILEGES|.*\\bTRIGGER\\b.*) ON (\\*\\.\\*|%s\\.\\*|%s) TO .*"
                .formatted(schema, Pattern.quote(name.formatSql())));
    if (writer.queryRows("SHOW GRANTS").stream()
        .noneMatch(row -> grant.matcher(row.getFirst().replace("\\_", "_")).matches())) {
      throw new ConfigurationMismatchException(
          "the user of repair.url needs SELECT, INSERT, UPDATE, DELETE and TRIGGER on " + name);
    }
    String query =
        "SELECT TRIGGER_NAME FROM information_schema.TRIGGERS"
            + " WHERE EVENT_OBJECT_SCHEMA = %s AND EVENT_OBJECT_TABLE = %s"
                .formatted(Session.quoteText(name.schema()), Session.quoteText(name.table()));
    List<List<String>> triggers = writer.queryRows(query);
    if (!triggers.isEmpty()) {
      throw new ConfigurationMismatchException(
          "a write to %s would run its trigger %s, which may change other rows; drop it on the copy for the repair"
              .formatted(name, triggers.getFirst().getFirst()));
    }
  }

  /** InnoDB computes the entries that a write inserts and removes in the session's time zone. */
  private static void checkIndexes(Session writer, TableSchema table) throws IOException {
    TimeZoneDependence zone = new TimeZoneDependence(table);
    String query =
        "SELECT INDEX_NAME, COLUMN_NAME, EXPRESSION FROM information_schema.STATISTICS"
            + " WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s"
                .formatted(
                    Session.quoteText(table.name().schema()),
                    Session.quoteText(table.name().table()));
    for (List<String> part : writer.queryRows(query)) {
      if (zone.affectsColumn(part.get(1)) || zone.affectsExpression(part.get(2))) {
        throw new ConfigurationMismatchException(
            "the index %s of %s has an expression that depends on the time zone, so a write in another zone than the application's would corrupt it; drop it on the copy for the repair"
                .formatted(part.getFirst(), table.name()));
      }
    }
  }

  /** A logged write would be an errant transaction, which a failover sends to the source. */
  private static void disableBinlog(Session writer) throws IOException {
    try {
      writer.queryRows("SET sql_log_bin = 0");
    } catch (ServerException e) {
      throw new ConfigurationMismatchException(
          "the user of repair.url needs SESSION_VARIABLES_ADMIN, to keep the repair out of the replica's binlog",
          e);
    }
  }
}
