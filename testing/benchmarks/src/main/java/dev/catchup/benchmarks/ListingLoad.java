package dev.catchup.benchmarks;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Reads one full listing per second from a monitor on loopback: verdicts and findings in turn. */
final class ListingLoad implements AutoCloseable {
  private record Sample(String path, long endNanos, long latencyMicros) {}

  private static final List<String> PATHS = List.of("/api/v1/status", "/api/v1/findings");

  private final int port;
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private volatile @Nullable IOException failure;

  private ListingLoad(int port) {
    this.port = port;
  }

  static ListingLoad start(int port) {
    ListingLoad load = new ListingLoad(port);
    var _ = load.executor.scheduleAtFixedRate(load::readListing, 0, 1, TimeUnit.SECONDS);
    return load;
  }

  /** Returns, by path, the latencies in microseconds of the last {@code duration}. */
  Map<String, Histogram> getLatencies(Duration duration) {
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
    long startNanos = System.nanoTime() - duration.toNanos();
    Map<String, Histogram> latencies = new TreeMap<>();
    for (Sample sample : samples) {
      if (sample.endNanos() - startNanos > 0) {
        latencies
            .computeIfAbsent(sample.path(), _ -> new Histogram(3))
            .recordValue(sample.latencyMicros());
      }
    }
    return latencies;
  }

  @Override
  public void close() {
    executor.close();
  }

  private void readListing() {
    String path = PATHS.get(samples.size() % PATHS.size());
    long startNanos = System.nanoTime();
    try (InputStream body = URI.create("http://127.0.0.1:" + port + path).toURL().openStream()) {
      body.transferTo(OutputStream.nullOutputStream());
      long endNanos = System.nanoTime();
      samples.add(new Sample(path, endNanos, TimeUnit.NANOSECONDS.toMicros(endNanos - startNanos)));
    } catch (IOException e) {
      failure = e;
    }
  }
}
