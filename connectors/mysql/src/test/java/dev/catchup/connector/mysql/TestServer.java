package dev.catchup.connector.mysql;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.shyiko.mysql.binlog.network.ServerException;
import com.google.common.net.HostAndPort;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.support.pacing.ReadBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A MySQL server on loopback, from the programs that scripts/install-servers.sh installs. All test
 * classes share three, which end with the JVM.
 */
final class TestServer {
  static final String USER = "catchup";
  static final String PASSWORD = "secret";
  private static final Path PROJECT_DIRECTORY = Path.of(System.getProperty("catchup.home"));
  private static final Path PROGRAMS = PROJECT_DIRECTORY.resolve(".cache/servers/mysql-server/bin");
  private static List<TestServer> servers;

  private final int port = findFreePort();
  private final Path directory;
  private Process process;
  private Session session;

  private TestServer(Path directory) {
    this.directory = directory;
  }

  /** Returns the first server, with an empty binlog and the empty database {@code app}. */
  static TestServer resetPrimary() throws Exception {
    getServers().get(1).executeSql("STOP REPLICA");
    return getServers().get(0).resetState();
  }

  /** Returns the second server, as {@link #resetPrimary} does. */
  static TestServer resetSecondary() throws Exception {
    return getServers().get(1).resetState();
  }

  /** Returns the third server, as {@link #resetPrimary} does. It starts with the first call. */
  static TestServer resetTertiary() throws Exception {
    TestServer server = getServers().get(2);
    if (server.process == null) {
      server.startProcess();
      server.createUser();
    }
    return server.resetState();
  }

  int getPort() {
    return port;
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  Path getCertificate() {
    return directory.resolveSibling("certificate.pem");
  }

  /** Returns mutable options that reach the database {@code app}. */
  Map<String, Object> createOptions(Map<String, Object> otherOptions) {
    Map<String, Object> options =
        new HashMap<>(
            Map.of(
                "url",
                "mysql://" + getAddress() + "/app",
                "user",
                USER,
                "password",
                PASSWORD,
                ReadBudget.OPTION_NAME,
                1000));
    options.putAll(otherOptions);
    return options;
  }

  Session openSession() throws IOException {
    HostAndPort host = HostAndPort.fromString(getAddress());
    Session opened =
        Session.openSession(
            new ServerOptions(
                List.of(host), "", "root", "", Optional.empty(), Optional.empty(), false),
            host);
    opened.queryRows("SET lock_wait_timeout = 60, transaction_isolation = 'REPEATABLE-READ'");
    return opened;
  }

  void executeSql(String... statements) throws IOException {
    for (String statement : statements) {
      session.queryRows(statement);
    }
  }

  void executeUnlogged(String... statements) throws IOException {
    executeSql("SET sql_log_bin = 0");
    executeSql(statements);
    executeSql("SET sql_log_bin = 1");
  }

  String queryText(String sql) throws IOException {
    return session.queryRows(sql).getFirst().getFirst();
  }

  String readGtids() throws IOException {
    return queryText("SELECT @@global.gtid_executed");
  }

  List<String> listReaderSessions() throws IOException {
    return session
        .queryRows("SELECT ID FROM information_schema.PROCESSLIST WHERE USER = '" + USER + "'")
        .stream()
        .map(List::getFirst)
        .toList();
  }

  void killReaderSessions() throws IOException {
    for (String id : listReaderSessions()) {
      try {
        executeSql("KILL " + id);
      } catch (ServerException _) {
        // The session has ended by itself.
      }
    }
  }

  void replicateFrom(TestServer source) throws IOException {
    executeSql(
        "STOP REPLICA",
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1"
            .formatted(source.port),
        "START REPLICA");
  }

  /** Moves a stopped applier within its relay log, and starts it. */
  void skipToLastTransactionOf(TestServer source) throws IOException {
    String query =
        "SELECT GTID_SUBSET('%s', CONCAT(@@global.gtid_executed, ',', RECEIVED_TRANSACTION_SET))"
                .formatted(source.readGtids())
            + " FROM performance_schema.replication_connection_status";
    await().atMost(Duration.ofMinutes(1)).until(() -> queryText(query).equals("1"));
    String fileName = session.queryRows("SHOW REPLICA STATUS").getFirst().get(7);
    List<String> event =
        session.queryRows("SHOW RELAYLOG EVENTS IN '%s'".formatted(fileName)).stream()
            .filter(row -> row.get(2).equals("Gtid"))
            .toList()
            .getLast();
    executeSql(
        "STOP REPLICA",
        "CHANGE REPLICATION SOURCE TO SOURCE_AUTO_POSITION = 0, RELAY_LOG_FILE = '%s', RELAY_LOG_POS = %s"
            .formatted(fileName, event.get(1)),
        "START REPLICA");
  }

  void waitUntilReplicated(TestServer source) throws IOException {
    String query = "SELECT GTID_SUBSET('%s', @@global.gtid_executed)".formatted(source.readGtids());
    await().atMost(Duration.ofMinutes(1)).until(() -> queryText(query).equals("1"));
  }

  private TestServer resetState() throws IOException {
    session.close();
    session = openSession();
    killReaderSessions();
    executeSql(
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL read_only = OFF, binlog_row_image = FULL, binlog_format = ROW");
    for (List<String> row : session.queryRows("SHOW DATABASES LIKE 'app%'")) {
      executeSql("DROP DATABASE " + row.getFirst());
    }
    executeSql("CREATE DATABASE app", "USE app", "RESET BINARY LOGS AND GTIDS");
    return this;
  }

  private static synchronized List<TestServer> getServers() throws Exception {
    if (servers == null) {
      Path root = Files.createTempDirectory("catchup-mysql");
      List<TestServer> started =
          List.of(
              new TestServer(root.resolve("1")),
              new TestServer(root.resolve("2")),
              new TestServer(root.resolve("3")));
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    started.forEach(TestServer::killProcess);
                    org.assertj.core.util.Files.delete(root.toFile());
                  }));
      runCommand(root, List.of(PROJECT_DIRECTORY + "/scripts/install-servers.sh", "mysql-server"));
      runCommand(
          root,
          List.of(
              PROGRAMS + "/openssl",
              "req",
              "-x509",
              "-newkey",
              "rsa:2048",
              "-nodes",
              "-keyout",
              "key.pem",
              "-out",
              "certificate.pem",
              "-subj",
              "/CN=test",
              "-addext",
              "subjectAltName=IP:127.0.0.1"));
      runCommand(root, started.getFirst().createCommand("--initialize-insecure"));
      for (String name : List.of("2", "3")) {
        runCommand(root, List.of("cp", "-R", "1", name));
        // Each server generates a UUID of its own.
        Files.delete(root.resolve(name + "/auto.cnf"));
      }
      for (TestServer server : started.subList(0, 2)) {
        server.startProcess();
      }
      for (TestServer server : started.subList(0, 2)) {
        server.createUser();
      }
      servers = started;
    }
    return servers;
  }

  private void startProcess() throws IOException {
    process =
        new ProcessBuilder(createCommand("--gtid-mode=ON", "--enforce-gtid-consistency"))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolveSibling(port + ".log").toFile())
            .start();
  }

  private void createUser() throws IOException {
    session =
        await()
            .atMost(Duration.ofMinutes(3))
            .ignoreExceptions()
            .until(this::openSession, Objects::nonNull);
    executeSql(
        "CREATE USER %s IDENTIFIED BY '%s'".formatted(USER, PASSWORD),
        "GRANT SELECT, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO " + USER);
  }

  private List<String> createCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                PROGRAMS + "/mysqld",
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + directory,
                "--socket=" + directory.resolve("socket"),
                "--bind-address=127.0.0.1",
                "--port=" + port,
                "--server-id=" + port,
                "--loose-mysqlx=OFF",
                "--ssl-cert=" + getCertificate(),
                "--ssl-key=" + directory.resolveSibling("key.pem"),
                "--innodb-use-native-aio=OFF",
                "--innodb-flush-method=nosync",
                "--innodb-flush-log-at-trx-commit=0",
                "--innodb-doublewrite=OFF",
                "--innodb-redo-log-capacity=32M",
                "--sync-binlog=0"));
    command.addAll(List.of(arguments));
    return command;
  }

  private void killProcess() {
    if (process != null && process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private static void runCommand(Path directory, List<String> command) throws Exception {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit status of %s: %s", command, output).isZero();
  }
}
