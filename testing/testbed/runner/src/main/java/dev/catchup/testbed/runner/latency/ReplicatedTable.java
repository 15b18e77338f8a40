package dev.catchup.testbed.runner.latency;

import static dev.catchup.testbed.runner.cluster.PostgresServers.TABLE;
import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.runner.cluster.PostgresServers;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** A table on the primary and its logical replica. Closing it drops only what it created. */
final class ReplicatedTable implements AutoCloseable {
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);
  private static final Map<String, String> LIBPQ_KEYWORDS_BY_PROPERTY =
      Map.of(
          "PGHOST",
          "host",
          "PGPORT",
          "port",
          "PGDBNAME",
          "dbname",
          "user",
          "user",
          "password",
          "password");

  private final PostgresServers servers;
  private final Deque<Runnable> dropActions = new ArrayDeque<>();

  /** Ends when the server stops. */
  private @Nullable Connection primaryConnection;

  ReplicatedTable(PostgresServers servers) {
    this.servers = servers;
  }

  void createTables() {
    String columns = "(key text PRIMARY KEY, document jsonb NOT NULL)";
    createObject(servers.primaryUrl(), "TABLE", columns);
    createObject(servers.subscriberUrl(), "TABLE", columns);
  }

  /** Returns when the subscriber holds the rows, and their insertion causes no further work. */
  void startReplication() throws IOException, InterruptedException {
    createObject(servers.primaryUrl(), "PUBLICATION", "FOR TABLE " + TABLE);
    // The copy agent follows the subscriber's own change feed.
    createObject(servers.subscriberUrl(), "PUBLICATION", "FOR TABLE " + TABLE);
    createObject(
        servers.subscriberUrl(),
        "SUBSCRIPTION",
        "CONNECTION '%s' PUBLICATION %s"
            .formatted(formatConnectionInfo().replace("'", "''"), TABLE));
    String query =
        "SELECT FROM pg_subscription_rel WHERE srsubstate = 'r' AND srrelid = '%s'::regclass"
            .formatted(TABLE);
    Concurrency.waitUntil(
        "the subscriber has copied the table",
        COPY_TIMEOUT,
        () -> executeSql(servers.subscriberUrl(), query));
    executeSql(servers.primaryUrl(), "VACUUM ANALYZE " + TABLE);
    executeSql(servers.primaryUrl(), "CHECKPOINT");
  }

  /** Keeps its connection, because starting a server process would raise the primary's p99. */
  void logStandbySnapshot() {
    try {
      if (primaryConnection == null) {
        primaryConnection = DriverManager.getConnection(servers.primaryUrl());
      }
      try (Statement statement = primaryConnection.createStatement()) {
        statement.execute("SELECT pg_log_standby_snapshot()");
      }
    } catch (SQLException e) {
      throw new TestbedException("Cannot log a standby snapshot: " + e.getMessage(), e);
    }
  }

  void deleteCopiedRow(String key) {
    executeSql(servers.subscriberUrl(), "DELETE FROM %s WHERE key = '%s'".formatted(TABLE, key));
  }

  @Override
  public void close() {
    dropActions.forEach(Runnable::run);
  }

  private void createObject(String url, String type, String definition) {
    executeSql(url, "CREATE %s %s %s".formatted(type, TABLE, definition));
    dropActions.addFirst(() -> executeSql(url, "DROP %s %s".formatted(type, TABLE)));
  }

  private String formatConnectionInfo() {
    Properties properties = requireNonNull(Driver.parseURL(servers.primaryUrl(), null));
    return LIBPQ_KEYWORDS_BY_PROPERTY.entrySet().stream()
        .filter(entry -> properties.containsKey(entry.getKey()))
        .map(
            entry ->
                "%s='%s'"
                    .formatted(
                        entry.getValue(),
                        properties.getProperty(entry.getKey()).replaceAll("['\\\\]", "\\\\$0")))
        .collect(Collectors.joining(" "));
  }

  /** Returns whether {@code sql} gave a row. */
  private boolean executeSql(String url, String sql) {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next();
    } catch (SQLException e) {
      String server = url.equals(servers.primaryUrl()) ? "primary" : "subscriber";
      throw new TestbedException("A statement on the " + server + " failed: " + e.getMessage(), e);
    }
  }
}
