package dev.catchup.connector.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.verify.Verifier;
import dev.catchup.agent.verify.VerifyProgress;
import dev.catchup.agent.verify.VerifySettings;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.spi.verify.OneOffCopy;
import dev.catchup.spi.verify.OneOffScope;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code catchup verify} on a primary and its replica. */
class MysqlVerifyTest {
  private TestServer primary;
  private TestServer replica;
  private String user = TestServer.USER;

  @BeforeEach
  void startReplication() throws Exception {
    primary = TestServer.resetPrimary();
    replica = TestServer.resetSecondary();
    primary.executeSql(
        "CREATE TABLE users (id bigint PRIMARY KEY, version int, padding text)",
        "SET cte_max_recursion_depth = 20000",
        "INSERT INTO users WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) SELECT i - 5000, 0, REPEAT('x', 500) FROM n",
        "ANALYZE TABLE users",
        "CREATE TABLE pairs (a varchar(9), b datetime(3), c enum('x', 'y'), d float, PRIMARY KEY (b DESC, a, c))",
        "INSERT INTO pairs VALUES ('é,''z', '2027-01-07 10:00:00.5', 'y', 1.5), ('b', '2027-01-07', 'x', NULL)");
    replica.executeSql("SET GLOBAL read_only = ON");
    replica.replicateFrom(primary);
    replica.waitUntilReplicated(primary);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, OneOffScope.UNLIMITED_MIB_PER_SECOND})
  void namesDamagedRows(long mibPerSecond) throws Exception {
    assertThat(verifyReplica(mibPerSecond, Duration.ofMinutes(1)))
        .containsExactly("pairs CAUGHT_UP 2 []", "users CAUGHT_UP 20000 []");
    replica.executeUnlogged(
        "DELETE FROM users WHERE id = -4999", "UPDATE users SET version = NULL WHERE id = 15000",
        "INSERT INTO users VALUES (99999, 0, '')", "UPDATE pairs SET d = 1.5000001 WHERE c = 'y'");

    assertThat(verifyReplica(mibPerSecond, Duration.ofMinutes(1)))
        .containsExactly(
            "pairs MISSING 2 [CORRUPT 2027-01-07 10:00:00.5,é\\,'z,y]",
            "users MISSING 20000 [ABSENT -4999, CORRUPT 15000, UNEXPECTED 99999]");
  }

  @Test
  void waitsForReplicaThatIsBehind() throws Exception {
    replica.executeSql("STOP REPLICA");
    primary.executeSql("UPDATE users SET version = 1 WHERE id = 1", "CREATE TABLE keyless (a int)");

    assertThat(verifyReplica(1000, Duration.ofMillis(100)))
        .containsExactly(
            "keyless UNKNOWN -1 []", "pairs CAUGHT_UP 2 []", "users LAGGING 20000 [CORRUPT 1]");
    replica.executeSql("START REPLICA");
    assertThat(verifyReplica(1000, Duration.ofMinutes(1))).contains("users CAUGHT_UP 20000 []");
  }

  @Test
  void readsSourceThatIsFrozenForCutover() throws Exception {
    primary.executeSql("SET GLOBAL read_only = ON");
    replica.executeUnlogged("DELETE FROM users WHERE id = 1");

    assertThat(verifyReplica(1000, Duration.ofMinutes(1)))
        .containsExactly("pairs CAUGHT_UP 2 []", "users MISSING 20000 [ABSENT 1]");
  }

  @Test
  void refusesVirtualColumnWithAnotherExpression() throws Exception {
    primary.executeSql("ALTER TABLE pairs ADD doubled double AS (d * 2)");
    replica.waitUntilReplicated(primary);
    assertThat(verifyReplica(1000, Duration.ofMinutes(1))).contains("pairs CAUGHT_UP 2 []");

    replica.executeUnlogged("ALTER TABLE pairs MODIFY doubled double AS (d * 3)");
    assertThat(verifyReplica(1000, Duration.ofSeconds(2))).contains("pairs UNKNOWN -1 []");
  }

  @Test
  void namesWhatTheUserCannotSee() throws Exception {
    primary.executeSql(
        "DROP USER IF EXISTS narrow",
        "CREATE USER narrow IDENTIFIED BY 'secret'",
        "GRANT SELECT (id), SHOW VIEW ON app.users TO narrow");
    replica.waitUntilReplicated(primary);
    replica.executeUnlogged("UPDATE users SET version = 1", "DELETE FROM pairs");
    user = "narrow";

    assertThat(verifyReplica(1000, Duration.ofMinutes(1)))
        .containsExactly("* UNKNOWN -1 []", "users UNKNOWN -1 []");

    primary.executeSql("GRANT SELECT ON app.* TO narrow");
    replica.waitUntilReplicated(primary);
    replica.executeUnlogged("UPDATE users SET version = 0");
    assertThat(verifyReplica(1000, Duration.ofMinutes(1)))
        .hasSize(2)
        .contains("users CAUGHT_UP 20000 []");
  }

  @Test
  void verifiesIntactTableWhoseBinlogCannotBeFollowed() throws Exception {
    primary.executeSql(
        "CREATE TABLE legacy (id int PRIMARY KEY, title varchar(9) charset utf16) ENGINE MyISAM",
        "INSERT INTO legacy VALUES (1, 'a')");
    replica.waitUntilReplicated(primary);
    assertThat(verifyReplica(1000, Duration.ofMinutes(1))).contains("legacy CAUGHT_UP 1 []");

    replica.executeUnlogged("ALTER TABLE legacy MODIFY title varchar(20) charset utf16");
    assertThat(verifyReplica(1000, Duration.ofMinutes(1))).contains("legacy CAUGHT_UP 1 []");

    replica.executeUnlogged("UPDATE legacy SET title = 'A'");
    assertThat(verifyReplica(1000, Duration.ofSeconds(2))).contains("legacy UNKNOWN 1 [CORRUPT 1]");
  }

  @Test
  void comparesColumnsOfOtherCaseAndTypeByValue() throws Exception {
    primary.executeSql(
        "CREATE TABLE prices (id decimal(6,2), day timestamp(3), title text, amount int, tags json, PRIMARY KEY (id, day))",
        "INSERT INTO prices VALUES (1, '2027-01-07', 'a', 5, '{\"a\": [1.5]}'), (2.5, '2027-01-07', 'b', NULL, 'null'), (3, '2027-01-07', NULL, 6, NULL)");
    replica.waitUntilReplicated(primary);
    replica.executeUnlogged(
        "ALTER TABLE users MODIFY Version int",
        "SET time_zone = '+00:00'",
        "ALTER TABLE prices MODIFY ID decimal(9,4), MODIFY day datetime(6), MODIFY Title text, MODIFY amount text, MODIFY tags text");
    assertThat(verifyReplica(1000, Duration.ofMinutes(1)))
        .contains("prices CAUGHT_UP -1 []", "users CAUGHT_UP 20000 []");

    replica.executeUnlogged("UPDATE prices SET amount = '5.1' WHERE id = 1");
    assertThat(verifyReplica(1000, Duration.ofMinutes(1)))
        .contains("prices MISSING -1 [CORRUPT 1.00,2027-01-07 00:00:00+00]");
  }

  @Test
  void waitsForReplicaAfterFailoverWithOnlySelectAndFewLogins() throws Exception {
    primary.executeSql(
        "DROP USER IF EXISTS selector",
        "CREATE USER selector IDENTIFIED BY 'secret'",
        "GRANT SELECT ON app.* TO selector",
        "SET gtid_next = '00000000-0000-0000-0000-000000000001:1'",
        "UPDATE users SET version = 1 WHERE id = 2",
        "SET gtid_next = AUTOMATIC");
    replica.waitUntilReplicated(primary);
    replica.executeSql("STOP REPLICA");
    primary.executeSql("UPDATE users SET version = 1 WHERE id = 1");
    user = "selector";
    String loginQuery =
        "SELECT SUM(TOTAL_CONNECTIONS) FROM performance_schema.users WHERE USER = 'selector'";

    assertThat(verifyReplica(10, Duration.ofSeconds(3)))
        .contains("users LAGGING 20000 [CORRUPT 1]");

    assertThat(Long.parseLong(primary.queryText(loginQuery))).isLessThan(15);
  }

  private List<String> verifyReplica(long mibPerSecond, Duration timeout) throws Exception {
    String text =
        """
        cluster: test
        audit: {round_interval: 100ms}
        source: {connector: mysql, options: {url: "mysql://catchup:secret@%1$s/app", tables: ["app.*"]}}
        views: {replica: {watermark: contiguous}}
        copies:
          - view: replica
            connector: mysql
            watermark_source: replay
            options: {url: "mysql://catchup:secre%%74@%2$s/app", source_url: "mysql://%1$s"}
        """
            .formatted(primary.getAddress(), replica.getAddress())
            .replace("//catchup:", "//" + user + ":");
    ClusterConfig config = ConfigLoader.parseContent(Path.of("test"), text.getBytes(UTF_8));
    OneOffCopy copy = (OneOffCopy) config.agents().getFirst().copies().getFirst().copy();
    assertThat(copy.detectWatermarkSource(config.source().singleSource())).contains("replay");
    return new Verifier(config, new VerifySettings(mibPerSecond, timeout), new VerifyProgress())
        .verifyCopies(_ -> true).results().stream()
            .map(
                result ->
                    "%s %s %d %s"
                        .formatted(
                            result.shard().table(),
                            result.status(),
                            result.rowCount().orElse(-1),
                            result.keys().stream()
                                .map(key -> key.kind() + " " + key.name())
                                .sorted()
                                .toList()))
            .toList();
  }
}
