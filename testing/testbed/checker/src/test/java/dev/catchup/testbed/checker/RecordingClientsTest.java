package dev.catchup.testbed.checker;

import static dev.catchup.testbed.checker.truth.Limits.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.catchup.testbed.checker.recording.Finding;
import dev.catchup.testbed.checker.recording.Listing;
import dev.catchup.testbed.checker.recording.Recording;
import dev.catchup.testbed.checker.recording.Recording.ViewShardReplies;
import dev.catchup.testbed.checker.recording.RecordingClients;
import dev.catchup.testbed.checker.recording.Sample;
import dev.catchup.testbed.checker.recording.Status;
import dev.catchup.testbed.checker.recording.Verdict;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.common.MonitorAccess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RecordingClientsTest {
  private static final String FINDING_MEMBERS =
      """
      "id": "f-1", "kind": "absent", "from_position": 7, "to_position": 7, "record_count": 1,
      "first_key": "k", "found_position": null
      """;
  private static final String VERDICT =
      """
      {"view": "search", "shard": 1, "status": "MISSING", "reason": null, "host": "copy-0",
       "age_seconds": 0.5, "source": {"history_id": "h", "position": 9, "time": "1970-01-01T00:00:02Z"},
       "verified_position": null, "lag_seconds": null, "storage_checked_at": "1970-01-01T00:00:01Z",
       "findings": [{"""
          + FINDING_MEMBERS
          + "}]}";

  @TempDir Path directory;

  @Test
  void recordsVerdictsFindingsOmissionsAndFailedQueries() throws IOException {
    HttpServer monitor =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger statusCount =
        serveBody(monitor, "/api/v1/status", 200, "{\"verdicts\": [" + VERDICT + "]}");
    AtomicInteger queryCount = serveBody(monitor, "/api/v1/status/search/1", 503, "{}");
    serveBody(monitor, "/api/v1/status/search/0", 503, "{}");
    AtomicInteger findingsCount =
        serveBody(
            monitor,
            "/api/v1/findings",
            200,
            "{\"findings\": [{\"view\": \"search\", \"shard\": 1, " + FINDING_MEMBERS + "}]}");
    monitor.start();
    RunSpec spec = createSpec(monitor, 50);

    try (RecordingClients clients =
        RecordingClients.start(spec, new WallClockOrigin(0, 0), MonitorAccess.PLAINTEXT)) {
      await().until(() -> statusCount.get() > 1 && findingsCount.get() > 1 && queryCount.get() > 0);
      assertThat(clients.getFirstError()).isEmpty();
    } finally {
      monitor.stop(0);
    }

    Recording recording = new Recording(directory);
    ViewShardReplies replies = recording.readReplies(1);
    List<Finding> findings = List.of(new Finding("f-1", "absent", 7, 7, 1, "k"));
    Verdict.Outcome outcome = new Verdict.Outcome(Status.MISSING, null, "copy-0", findings);
    assertThat(replies.samples())
        .extracting(Sample::verdict)
        .containsOnly(
            new Verdict(
                outcome,
                SECOND / 2,
                9,
                2 * SECOND,
                Verdict.NONE,
                Verdict.NONE,
                Verdict.NONE,
                SECOND));
    assertThat(replies.listings()).extracting(Listing::findings).containsOnly(findings);
    assertThat(replies.failures()).isNotEmpty();
    assertThat(recording.readReplies(0).omissions()).hasSameSizeAs(replies.samples());
  }

  /** The client's own limit on requests in flight must not count against a slow monitor. */
  @Test
  void recordsNoFailureBeforeTheTimeoutOfAMonitorThatOnlyDelays() throws IOException {
    int heldCount = 300;
    CountDownLatch arrivals = new CountDownLatch(heldCount);
    HttpServer monitor =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
    monitor.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    serveBody(monitor, "/api/v1/status", 200, "{\"verdicts\": []}");
    serveBody(monitor, "/api/v1/findings", 200, "{\"findings\": []}");
    monitor.createContext(
        "/api/v1/status/search/",
        exchange -> {
          arrivals.countDown();
          try (exchange) {
            arrivals.await();
            // The server would otherwise close some of so many idle connections without notice.
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(VERDICT.getBytes(UTF_8));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    monitor.start();

    try (RecordingClients _ =
        RecordingClients.start(
            createSpec(monitor, 300), new WallClockOrigin(0, 0), MonitorAccess.PLAINTEXT)) {
      await().until(() -> arrivals.getCount() == 0);
    } finally {
      monitor.stop(0);
    }

    assertThat(new Recording(directory).readReplies(1).failures())
        .allMatch(exchange -> exchange.replyTime() - exchange.sendTime() >= 5 * SECOND);
  }

  private RunSpec createSpec(HttpServer monitor, int queriesPerSecond) {
    return new RunSpec(
        directory,
        directory,
        "unused",
        "unused",
        2,
        null,
        List.of(new RunSpec.View("search", true)),
        List.of(URI.create("http://127.0.0.1:" + monitor.getAddress().getPort())),
        List.of(),
        3,
        2,
        queriesPerSecond);
  }

  /** Returns the number of requests served so far. */
  private static AtomicInteger serveBody(
      HttpServer server, String path, int statusCode, String body) {
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(statusCode, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
          requestCount.incrementAndGet();
        });
    return requestCount;
  }
}
