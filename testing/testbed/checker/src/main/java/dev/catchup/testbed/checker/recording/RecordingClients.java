package dev.catchup.testbed.checker.recording;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.common.MonitorAccess;
import dev.catchup.testbed.common.events.MonotonicClock;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Polls the public API of every monitor until closed, and records each request and reply. */
public final class RecordingClients implements AutoCloseable {
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

  /** The monitors take turns, so each is asked for its findings less often than this. */
  private static final Duration FINDINGS_INTERVAL = Duration.ofMillis(200);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** A further query waits for one of them, and that time counts towards its timeout. */
  static final int MAX_QUERIES_IN_FLIGHT_PER_MONITOR = 1024;

  private final RunSpec spec;
  private final ReplyParser parser;
  private final RecordingWriter writer;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService pollers =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("recorder").daemon().factory());
  private final MonitorConnections connections;
  private final Map<Integer, Semaphore> queryPermits = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable String> firstError = new AtomicReference<>();
  private volatile boolean isStopping;

  /** {@code body} is null unless the monitor answered with status 200. */
  private record Reply(Exchange exchange, @Nullable InputStream body) {}

  private RecordingClients(RunSpec spec, WallClockOrigin origin, MonitorAccess access)
      throws IOException {
    connections = new MonitorConnections(access, REQUEST_TIMEOUT);
    this.spec = spec;
    parser = new ReplyParser(spec, origin);
    writer = new RecordingWriter(spec.directory());
  }

  public static RecordingClients start(RunSpec spec, WallClockOrigin origin, MonitorAccess access)
      throws IOException {
    var clients = new RecordingClients(spec, origin, access);
    int monitorCount = spec.monitorUrls().size();
    clients.startPolling(STATUS_INTERVAL.toNanos(), clients::pollStatus);
    clients.startPolling(FINDINGS_INTERVAL.toNanos() * monitorCount, clients::pollFindings);
    if (spec.statusQueriesPerSecond() > 0) {
      long intervalNanos = Math.round(1e9 * monitorCount / spec.statusQueriesPerSecond());
      clients.startPolling(intervalNanos, clients::startQuery);
    }
    return clients;
  }

  /** Returns the first failure to decode or store a successful reply. */
  public Optional<String> getFirstError() {
    return Optional.ofNullable(firstError.get());
  }

  @Override
  public void close() throws IOException {
    isStopping = true;
    pollers.close();
    executor.close();
    connections.close();
    writer.close();
  }

  /** Calls {@code poll} for each monitor at the interval, with the monitors' phases spread. */
  private void startPolling(long intervalNanos, IntConsumer poll) {
    int monitorCount = spec.monitorUrls().size();
    for (int index = 0; index < monitorCount; index++) {
      int monitor = index;
      pollers.execute(
          () -> {
            long dueTime = MonotonicClock.getNanos() + intervalNanos * monitor / monitorCount;
            while (!isStopping) {
              long now = MonotonicClock.getNanos();
              if (now < dueTime) {
                LockSupport.parkNanos(Math.min(dueTime - now, STATUS_INTERVAL.toNanos()));
                continue;
              }
              runRecordingErrors(poll, monitor);
              // After a timeout the schedule resumes without a burst of all missed requests.
              dueTime = Math.max(dueTime, now - FINDINGS_INTERVAL.toNanos()) + intervalNanos;
            }
          });
    }
  }

  private void runRecordingErrors(IntConsumer task, int monitor) {
    try {
      task.accept(monitor);
    } catch (RuntimeException e) {
      if (!isStopping) {
        firstError.compareAndSet(null, "monitor " + monitor + ": " + e);
      }
    }
  }

  private void pollStatus(int monitor) {
    Reply reply = sendRequest(monitor, "/api/v1/status", computeDeadline());
    if (reply.body() == null) {
      writer.addFailure(reply.exchange(), 0, spec.countViewShards());
    } else {
      writer.addVerdicts(reply.exchange(), 0, parser.parseStatus(reply.body()));
    }
  }

  private void pollFindings(int monitor) {
    Reply reply = sendRequest(monitor, "/api/v1/findings?state=open", computeDeadline());
    if (reply.body() != null) {
      writer.addFindings(reply.exchange(), parser.parseFindings(reply.body()));
    }
  }

  /** Queries are open loop: a slow reply does not delay the next request. */
  private void startQuery(int monitor) {
    int viewShard = ThreadLocalRandom.current().nextInt(spec.countViewShards());
    long deadline = computeDeadline();
    executor.execute(
        () -> runRecordingErrors(_ -> queryVerdict(monitor, viewShard, deadline), monitor));
  }

  private void queryVerdict(int monitor, int viewShard, long deadline) {
    Semaphore permits =
        queryPermits.computeIfAbsent(
            monitor, _ -> new Semaphore(MAX_QUERIES_IN_FLIGHT_PER_MONITOR, /* fair= */ true));
    String view = spec.views().get(viewShard / spec.shardCount()).name();
    Reply reply;
    permits.acquireUninterruptibly();
    try {
      String path = "/api/v1/status/" + view + "/" + viewShard % spec.shardCount();
      reply = sendRequest(monitor, path, deadline);
    } finally {
      permits.release();
    }
    if (reply.body() == null) {
      writer.addFailure(reply.exchange(), viewShard, 1);
    } else {
      List<@Nullable Verdict> verdicts =
          Collections.singletonList(parser.parseVerdict(reply.body()));
      writer.addVerdicts(reply.exchange(), viewShard, verdicts);
    }
  }

  private static long computeDeadline() {
    return MonotonicClock.getNanos() + REQUEST_TIMEOUT.toNanos();
  }

  /** A failure spans the whole wait, which may have begun before the request was sent. */
  private Reply sendRequest(int monitor, String path, long deadline) {
    long sendTime = MonotonicClock.getNanos();
    InputStream body =
        sendTime < deadline
            ? connections.fetchBody(spec.monitorUrls().get(monitor).resolve(path), deadline)
            : null;
    long replyTime = MonotonicClock.getNanos();
    return body != null
        ? new Reply(new Exchange(monitor, sendTime, replyTime), body)
        : new Reply(
            new Exchange(
                monitor, deadline - REQUEST_TIMEOUT.toNanos(), Math.min(replyTime, deadline)),
            null);
  }
}
