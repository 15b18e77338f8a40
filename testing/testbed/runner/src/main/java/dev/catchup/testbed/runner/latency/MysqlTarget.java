package dev.catchup.testbed.runner.latency;

import static dev.catchup.testbed.runner.cluster.LatencyStores.TABLE;
import static dev.catchup.testbed.runner.load.MysqlProtocol.DATABASE;
import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.LatencyStores;
import dev.catchup.testbed.runner.load.MysqlProtocol;
import dev.catchup.testbed.runner.load.SocketWriter;
import dev.catchup.testbed.runner.load.StoreWriter;
import dev.catchup.testbed.runner.process.NodeLauncher;
import dev.catchup.testbed.runner.support.Commands;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A MySQL primary on loopback with one table, which closing this stops. */
final class MysqlTarget implements LatencyTarget {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The numbers of ppoll on AArch64, and of poll and ppoll on x86-64. */
  private static final Set<String> SOCKET_WAIT_SYSCALLS =
      System.getProperty("os.arch").equals("aarch64") ? Set.of("73") : Set.of("7", "271");

  /**
   * The files are in memory, so the delay of a group commit stands for the time of a flush. Like
   * PostgreSQL's checkpoints, the writes of pages are deferred beyond the run.
   */
  @SuppressWarnings("InlineFormatString") // It is too long for the constructor.
  private static final String SETTINGS =
      """
      [mysqld]
      datadir = %1$s/data
      socket = %1$s/socket
      log_error = %1$s/log
      user = %2$s
      port = %3$d
      binlog_group_commit_sync_delay = %4$d
      bind_address = 127.0.0.1
      mysqlx = OFF
      gtid_mode = ON
      enforce_gtid_consistency = ON
      innodb_buffer_pool_size = 1G
      innodb_redo_log_capacity = 8G
      innodb_max_dirty_pages_pct = 99
      innodb_max_dirty_pages_pct_lwm = 0
      innodb_adaptive_flushing = OFF
      innodb_idle_flush_pct = 0
      innodb_doublewrite = OFF
      innodb_extend_and_initialize = OFF
      innodb_undo_log_truncate = OFF
      innodb_use_native_aio = OFF
      """;

  private final Path projectDirectory;
  private final Path directory;
  private final int port;
  private final List<String> commandPrefix;
  private final Cluster cluster;
  private @Nullable Process server;

  MysqlTarget(
      Scenario scenario,
      ClusterOptions options,
      int port,
      List<String> commandPrefix,
      int commitMicros,
      NodeLauncher launcher)
      throws IOException, InterruptedException {
    this.port = port;
    this.commandPrefix = commandPrefix;
    projectDirectory = options.projectDirectory();
    directory = Files.createDirectories(options.workDirectory().resolve("primary"));
    Files.writeString(
        directory.resolve("my.cnf"),
        SETTINGS.formatted(directory, System.getProperty("user.name"), port, commitMicros));
    String url = "mysql://root@127.0.0.1:%d/%s".formatted(port, DATABASE);
    LatencyStores stores =
        new LatencyStores(
            Map.of("connector", "mysql", "options", Map.of("url", url, "table", TABLE)));
    cluster = new Cluster(scenario, options.withLatencyStores(stores), launcher);
  }

  @Override
  public Cluster getCluster() {
    return cluster;
  }

  @Override
  public StoreWriter startSource() throws IOException, InterruptedException {
    Commands.runCommand(
        projectDirectory + "/scripts/install-servers.sh", "mysql-server", "mysql-client");
    Commands.runCommand(createServerCommand("--initialize-insecure"));
    server = new ProcessBuilder(createServerCommand()).start();
    Concurrency.waitUntil(
        "MySQL has started in " + directory,
        TIMEOUT,
        () -> Files.exists(directory.resolve("socket")));
    runSql(
        "CREATE DATABASE %s; CREATE TABLE %1$s.%s".formatted(DATABASE, TABLE)
            + " (id varchar(64) COLLATE utf8mb4_bin PRIMARY KEY, document json NOT NULL)");
    return new SocketWriter(port, new MysqlProtocol());
  }

  @Override
  public long countScannedRows() throws IOException, InterruptedException {
    String row = runSql("SHOW GLOBAL STATUS LIKE 'Handler_read_next'").getFirst();
    return Long.parseLong(row.substring(row.indexOf('\t') + 1));
  }

  /** No signal stops a single thread, but no commit wakes one that waits for its full socket. */
  @Override
  public void stopFeeds() throws IOException, InterruptedException {
    for (String threadId :
        runSql(
            "SELECT THREAD_OS_ID FROM performance_schema.threads"
                + " WHERE PROCESSLIST_COMMAND = 'Binlog Dump GTID'")) {
      Path file = Path.of("/proc/%d/task/%s/syscall".formatted(getServerPid(), threadId));
      Concurrency.waitUntil(
          "the socket of each dump thread is full",
          TIMEOUT,
          POLL_INTERVAL,
          () -> SOCKET_WAIT_SYSCALLS.contains(Files.readString(file).split(" ", 2)[0]));
    }
  }

  @Override
  public void resumeFeeds() {}

  @Override
  public void close() throws IOException {
    try (cluster) {
      if (server != null) {
        server.destroyForcibly().onExit().join();
      }
    }
  }

  private long getServerPid() {
    return requireNonNull(server).pid();
  }

  private String[] createServerCommand(String... arguments) {
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(projectDirectory + "/.cache/servers/mysql-server/bin/mysqld");
    command.add("--defaults-file=" + directory.resolve("my.cnf"));
    command.addAll(List.of(arguments));
    return command.toArray(String[]::new);
  }

  private List<String> runSql(String sql) throws IOException, InterruptedException {
    return Commands.runCommand(
            projectDirectory + "/.cache/servers/mysql-client/bin/mysql",
            "--no-defaults",
            "--socket=" + directory.resolve("socket"),
            "--user=root",
            "--batch",
            "--skip-column-names",
            "--execute=" + sql)
        .lines()
        .toList();
  }
}
