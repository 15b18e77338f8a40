package dev.catchup.benchmarks;

import com.linecorp.armeria.client.WebClient;
import dev.catchup.protocol.Transport;
import io.grpc.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Three monitor processes that collect from stand-in agents, and answer an open-loop query load.
 */
final class MonitorBenchmark implements AutoCloseable {
  private static final List<String> VIEWS = List.of("a", "b", "c", "d", "e");
  private static final int MONITOR_COUNT = 3;
  private static final int AGENT_COUNT = 200;
  private static final int QUERIES_PER_SECOND = 10_000;
  private static final int MAX_OUTSTANDING_QUERY_COUNT = 20_000;
  private static final Duration WARMUP = Duration.ofSeconds(20);
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);

  private final int shardCount;
  private final List<Server> agents = new ArrayList<>();
  private final List<ProductProcess> monitors = new ArrayList<>();
  private final int httpPort = ProductProcess.findFreePort();
  private final WebClient client = WebClient.of("h2c://127.0.0.1:" + httpPort);

  private MonitorBenchmark(int shardCount) throws IOException {
    this.shardCount = shardCount;
  }

  static void runBenchmark(Duration duration, Path directory)
      throws IOException, InterruptedException {
    try (MonitorBenchmark benchmark = new MonitorBenchmark(4_000)) {
      benchmark.startCluster(Files.createDirectory(directory.resolve("queries")));
      benchmark.sendQueries(WARMUP);
      Histogram micros = benchmark.sendQueries(duration);
      Measurements.printFigure(
          "monitor, 10,000 queries/s, p50", micros.getValueAtPercentile(50) / 1000.0, "ms");
      Measurements.printFigure(
          "monitor, 10,000 queries/s, p99", micros.getValueAtPercentile(99) / 1000.0, "ms");
    }
    try (MonitorBenchmark benchmark = new MonitorBenchmark(40_000)) {
      benchmark.startCluster(Files.createDirectory(directory.resolve("collection")));
      Thread.sleep(WARMUP);
      double startCpuSeconds = benchmark.monitors.getFirst().getCpuSeconds();
      Thread.sleep(duration);
      double cpuSeconds = benchmark.monitors.getFirst().getCpuSeconds() - startCpuSeconds;
      Measurements.checkResult(benchmark.isCaughtUp(), "a view-shard is not CAUGHT_UP");
      Measurements.printFigure(
          "monitor, collecting 200,000 view-shards", cpuSeconds / duration.toSeconds(), "cores");
    }
  }

  @Override
  public void close() {
    monitors.forEach(ProductProcess::close);
    agents.forEach(Server::shutdownNow);
  }

  private void startCluster(Path directory) throws IOException, InterruptedException {
    StringBuilder config = new StringBuilder();
    config.append(
        "cluster: benchmark\ndata_directory: data\nviews: {a: {}, b: {}, c: {}, d: {}, e: {}}\n");
    config.append(
        "source: {connector: kafka, shards: %d, options: {bootstrap_servers: '127.0.0.1:1', topic: unused}}\n"
            .formatted(shardCount));
    config.append("agents:\n- {name: source, address: '127.0.0.1:1', source: true}\n");
    for (int index = 0; index < AGENT_COUNT; index++) {
      config.append(startAgent(index));
    }
    config.append("monitors:\n");
    for (int index = 0; index < MONITOR_COUNT; index++) {
      config.append(
          "- {name: m%d, http_address: '127.0.0.1:%d', raft_address: '127.0.0.1:%d'}\n"
              .formatted(
                  index,
                  index == 0 ? httpPort : ProductProcess.findFreePort(),
                  ProductProcess.findFreePort()));
    }
    Path configFile = Files.writeString(directory.resolve("catchup.yaml"), config);
    for (int index = 0; index < MONITOR_COUNT; index++) {
      monitors.add(
          new ProductProcess(
              directory.resolve(index + ".log"),
              "4g",
              "monitor",
              "--config",
              configFile.toString(),
              "--node",
              "m" + index));
    }
    long deadlineNanos = System.nanoTime() + STARTUP_TIMEOUT.toNanos();
    while (!isCaughtUp()) {
      Measurements.checkResult(
          monitors.getFirst().isAlive() && System.nanoTime() - deadlineNanos < 0,
          Files.readString(directory.resolve("0.log")));
      Thread.sleep(1000);
    }
  }

  /** Returns the agent's entry in the configuration. */
  private String startAgent(int index) throws IOException {
    int ownedCount = shardCount / AGENT_COUNT;
    int firstShard = index * ownedCount;
    agents.add(
        Transport.PLAINTEXT.startServer(
            "127.0.0.1", 0, (_, _) -> true, new HealthyAgent(VIEWS, firstShard, ownedCount)));
    StringBuilder entry =
        new StringBuilder(
            "- name: copy-%d\n  address: '127.0.0.1:%d'\n  copies:\n"
                .formatted(index, agents.getLast().getPort()));
    for (String view : VIEWS) {
      entry.append(
          "  - {view: %s, shards: '%d-%d', connector: rocksdb, health_url: 'http://127.0.0.1:1/', options: {path: unused, key_layout: '{shard}/{key}'}}\n"
              .formatted(view, firstShard, firstShard + ownedCount - 1));
    }
    return entry.toString();
  }

  private boolean isCaughtUp() {
    String expected = "\"CAUGHT_UP\":" + shardCount * VIEWS.size();
    return client
        .get("/api/v1/status?limit=1")
        .aggregate()
        .handle((response, _) -> response != null && response.contentUtf8().contains(expected))
        .join();
  }

  /** Returns latencies in microseconds, counted from each query's scheduled time. */
  private Histogram sendQueries(Duration duration) throws InterruptedException {
    Histogram micros = new ConcurrentHistogram(3);
    LongAdder wrongCount = new LongAdder();
    Semaphore outstanding = new Semaphore(MAX_OUTSTANDING_QUERY_COUNT);
    long startNanos = System.nanoTime();
    for (long index = 0; index < duration.toSeconds() * QUERIES_PER_SECOND; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000 / QUERIES_PER_SECOND;
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      outstanding.acquire();
      String path =
          "/api/v1/status/%s/%d"
              .formatted(VIEWS.get((int) (index % VIEWS.size())), index * 7919 % shardCount);
      var _ =
          client
              .get(path)
              .aggregate()
              .whenComplete(
                  (response, _) -> {
                    micros.recordValue(Math.max(0, System.nanoTime() - scheduledNanos) / 1000);
                    wrongCount.add(
                        response != null && response.contentUtf8().contains("CAUGHT_UP") ? 0 : 1);
                    outstanding.release();
                  });
    }
    outstanding.acquire(MAX_OUTSTANDING_QUERY_COUNT);
    Measurements.checkResult(wrongCount.sum() == 0, wrongCount + " queries failed");
    return micros;
  }
}
