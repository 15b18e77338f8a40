package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.copy.PacedScrub;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy's scrub uses the smallest fetches that reach its rate. */
class PacedScrubTest {
  private static final int ROW_COUNT = 20_000;
  private static final int STEP_BYTE_COUNT = 1 << 20;

  /** Each step is faster than the first of these rates, and slower than the second. */
  private static final double MIN_RATE = 1;

  private static final double MAX_RATE = 1e18;

  private static TestServer server;
  private static ProxiedServer proxy;

  private CopyFollower follower;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
    proxy = new ProxiedServer(server, false);
  }

  @AfterAll
  static void stopServer() throws Exception {
    proxy.close();
    server.close();
  }

  @BeforeEach
  void readTable() throws Exception {
    TableFixture fixture = new TableFixture(server, proxy);
    fixture.recreateStore();
    server.executeSql(
        "INSERT INTO t SELECT i, i, repeat('x', 240) FROM generate_series(1, %d) i"
            .formatted(ROW_COUNT));
    follower =
        new CopyFollower(
            fixture.configureCopy(List.of()),
            Set.of(0),
            Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(ROW_COUNT));
  }

  @AfterEach
  void closeFollower() throws IOException {
    follower.close();
  }

  @Test
  void fetchesFewRowsUnlessTheRateNeedsMore() throws IOException {
    runPass(MIN_RATE);
    assertThat(runPass(MIN_RATE)).isBetween(ROW_COUNT / 32, ROW_COUNT / 16);

    runPass(MAX_RATE);
    assertThat(runPass(MAX_RATE)).isLessThan(ROW_COUNT / 200);
  }

  @Test
  void findsUnloggedChangeWithSmallFetches() throws Exception {
    runPass(MIN_RATE);
    server.executeUnpublished("DELETE FROM t WHERE k = '12345'");

    runPass(MIN_RATE);

    follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(ROW_COUNT - 1));
  }

  /** Returns the number of the scrub's requests. */
  private int runPass(double bytesPerSecond) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    for (boolean isComplete = false; !isComplete; follower.readChanges()) {
      try (var _ = proxy.countRequests(requestCount)) {
        isComplete =
            follower
                .getCapability(PacedScrub.class)
                .scrubStorage(STEP_BYTE_COUNT, bytesPerSecond)
                .isPassComplete();
      }
    }
    return requestCount.get();
  }
}
