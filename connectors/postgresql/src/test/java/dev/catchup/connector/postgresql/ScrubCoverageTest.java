package dev.catchup.connector.postgresql;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.connector.postgresql.follow.TableFollower;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damages what a scan of the table's rows does not read. */
class ScrubCoverageTest {
  private static TestServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @BeforeEach
  void createTable() throws Exception {
    server.createTable("id int PRIMARY KEY, a text");
  }

  @Test
  @ExpectedToFail(value = "K9", withExceptions = AssertionError.class)
  void findsDamagedFileWhosePageIsCached() throws Exception {
    server.executeSql("INSERT INTO t VALUES (1, 'marker')", "VACUUM FREEZE t", "CHECKPOINT");
    Path file =
        server.getDataDirectory().resolve(server.queryText("SELECT pg_relation_filepath('t')"));
    byte[] page = Files.readAllBytes(file);
    page[new String(page, ISO_8859_1).indexOf("marker")] ^= 1;
    Files.write(file, page, StandardOpenOption.WRITE);

    assertThatThrownBy(ScrubCoverageTest::scanAndScrubTable).isInstanceOf(IOException.class);
  }

  @Test
  @ExpectedToFail(value = "K10", withExceptions = AssertionError.class)
  void findsRowThatAnIndexLacks() throws Exception {
    String setReady = "UPDATE pg_index SET indisready = %b WHERE indrelid = 't'::regclass";
    server.executeSql(
        setReady.formatted(false), "INSERT INTO t VALUES (1, 'a')", setReady.formatted(true));
    checkState(server.queryText("SELECT a FROM t WHERE id = 1") == null, "the index has the row");

    assertThatThrownBy(ScrubCoverageTest::scanAndScrubTable).isInstanceOf(IOException.class);
  }

  private static void scanAndScrubTable() throws Exception {
    try (RecordingRowListener listener = new RecordingRowListener()) {
      TableFollower follower = listener.scanTable(server);
      checkState(follower.finishSnapshot(RecordingRowListener.TIMEOUT, listener));
      ServerSafetyTest.runScrubPass(follower, listener);
      follower.checkDamage();
    }
  }
}
