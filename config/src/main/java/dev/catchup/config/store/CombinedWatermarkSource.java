package dev.catchup.config.store;

import dev.catchup.config.ShardSet;
import dev.catchup.spi.PartialWatermarksException;
import dev.catchup.spi.WatermarkSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@code watermark_source} that is a list, each of whose entries serves some shards. */
record CombinedWatermarkSource(Map<ShardSet, WatermarkSource> sourcesByShards)
    implements WatermarkSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(CombinedWatermarkSource.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public List<String> listNotes() {
    return sourcesByShards.values().stream()
        .flatMap(source -> source.listNotes().stream())
        .distinct()
        .toList();
  }

  @Override
  public List<String> checkStore() throws IOException {
    List<String> notes = new ArrayList<>();
    for (WatermarkSource source : sourcesByShards.values()) {
      notes.addAll(source.checkStore());
    }
    return notes;
  }

  @Override
  public Reader openReader(Set<Integer> shards) {
    List<Part> parts = new ArrayList<>();
    sourcesByShards.forEach(
        (partShards, source) -> {
          Set<Integer> readShards =
              shards.stream()
                  .filter(partShards::containsShard)
                  .collect(Collectors.toUnmodifiableSet());
          if (!readShards.isEmpty()) {
            parts.add(new Part(source, readShards));
          }
        });
    return new CombinedReader(parts);
  }

  /** Each shard is in at most one of the two. */
  private record Result(Map<Integer, Long> watermarks, Map<Integer, IOException> failures) {
    boolean isFailed() {
      return watermarks.isEmpty() && !failures.isEmpty();
    }
  }

  /** Is read on a thread of its own, so that a server that hangs delays no other. */
  private static final class Part {
    private final WatermarkSource source;
    private final Set<Integer> shards;
    private @Nullable Reader reader;
    private Result result = new Result(Map.of(), Map.of());
    private CompletableFuture<Result> read = CompletableFuture.completedFuture(result);

    Part(WatermarkSource source, Set<Integer> shards) {
      this.source = source;
      this.shards = shards;
    }

    /** A read that nobody has waited for only shows whether the server answers again. */
    void startRead() {
      if (read.isDone()) {
        result = read.join();
        read =
            CompletableFuture.supplyAsync(
                this::readWatermarks, Thread.ofPlatform().daemon().name("watermark-read")::start);
      }
    }

    Result awaitRead(long deadlineNanos) throws InterruptedIOException {
      try {
        if (!result.isFailed()) {
          result = read.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
      } catch (TimeoutException _) {
        IOException failure =
            new IOException("no answer within %d s".formatted(READ_TIMEOUT.toSeconds()));
        result =
            new Result(
                Map.of(), shards.stream().collect(Collectors.toMap(shard -> shard, _ -> failure)));
      } catch (ExecutionException e) {
        throw new IllegalStateException("reading the watermark_source failed", e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while reading the watermark_source");
      }
      return result;
    }

    void closeAfterRead() {
      var _ =
          read.whenComplete(
              (_, _) -> {
                try (Reader _ = reader) {
                  reader = null;
                } catch (IOException e) {
                  LOGGER.warn("Cannot close the watermark_source of shards {}", shards, e);
                }
              });
    }

    private Result readWatermarks() {
      Result fresh = new Result(new HashMap<>(), new HashMap<>());
      PartialWatermarksException.collectWatermarks(
          () -> {
            reader = reader == null ? source.openReader(shards) : reader;
            return reader.readWatermarks();
          },
          shards,
          fresh.watermarks(),
          fresh.failures());
      fresh.watermarks().keySet().retainAll(shards);
      return fresh;
    }
  }

  private record CombinedReader(List<Part> parts) implements Reader {
    @Override
    public Map<Integer, Long> readWatermarks() throws IOException {
      long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      parts.forEach(Part::startRead);
      Map<Integer, Long> watermarks = new HashMap<>();
      Map<Integer, IOException> failures = new HashMap<>();
      for (Part part : parts) {
        Result result = part.awaitRead(deadlineNanos);
        watermarks.putAll(result.watermarks());
        failures.putAll(result.failures());
      }
      return PartialWatermarksException.requireComplete(watermarks, failures);
    }

    @Override
    public void close() {
      parts.forEach(Part::closeAfterRead);
    }
  }
}
