package dev.catchup.testbed.copyhost.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Reads bounded ranges of the source log. */
public final class LogScanner {
  private static final Duration NO_PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  /** The committed positions of one shard from {@code first} through {@code last}. */
  public record Range(long first, long last) {}

  private LogScanner() {}

  /** Passes the entries of all ranges to {@code sink}, in log order within each shard. */
  public static void scanRanges(
      LogFetcher fetcher, Map<Integer, Range> rangeByShard, BiConsumer<Integer, LogEntry> sink)
      throws IOException {
    Map<Integer, Long> offsets = new HashMap<>();
    rangeByShard.forEach(
        (shard, range) -> {
          if (range.first() <= range.last() && range.last() >= 0) {
            offsets.put(shard, Math.max(0, range.first()));
          }
        });
    long progressNanos = System.nanoTime();
    while (!offsets.isEmpty()) {
      for (LogBatch batch : fetcher.fetchBatches(offsets)) {
        long last = requireNonNull(rangeByShard.get(batch.shard())).last();
        batch.entries().stream()
            .filter(entry -> entry.position() <= last)
            .forEach(entry -> sink.accept(batch.shard(), entry));
        offsets.put(batch.shard(), batch.endOffset());
        if (batch.endOffset() > last) {
          offsets.remove(batch.shard());
        }
        progressNanos = System.nanoTime();
      }
      if (System.nanoTime() - progressNanos > NO_PROGRESS_TIMEOUT.toNanos()) {
        throw new IOException(
            "The source returned no entry for " + NO_PROGRESS_TIMEOUT + ": offsets=" + offsets);
      }
    }
  }
}
