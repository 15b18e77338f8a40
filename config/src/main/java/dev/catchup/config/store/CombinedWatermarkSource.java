package dev.catchup.config.store;

import dev.catchup.config.ShardSet;
import dev.catchup.spi.WatermarkSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@code watermark_source} that is a list, each of whose entries serves some shards. */
record CombinedWatermarkSource(Map<ShardSet, WatermarkSource> sourcesByShards)
    implements WatermarkSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(CombinedWatermarkSource.class);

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

  private static final class Part {
    private final WatermarkSource source;
    private final Set<Integer> shards;
    private @Nullable Reader reader;
    private @Nullable IOException failure;

    Part(WatermarkSource source, Set<Integer> shards) {
      this.source = source;
      this.shards = shards;
    }

    /** Returns none after a failure, so that it affects only these shards. */
    Map<Integer, Long> readWatermarks() {
      try {
        reader = reader == null ? source.openReader(shards) : reader;
        Map<Integer, Long> watermarks = new HashMap<>(reader.readWatermarks());
        watermarks.keySet().retainAll(shards);
        failure = null;
        return watermarks;
      } catch (IOException e) {
        if (failure == null) {
          LOGGER.warn("Cannot read the watermark_source of shards {}: {}", shards, e.getMessage());
        }
        failure = e;
        return Map.of();
      }
    }
  }

  private record CombinedReader(List<Part> parts) implements Reader {
    /** Reads the parts at once, so that the timeouts of several servers do not add up. */
    @Override
    public Map<Integer, Long> readWatermarks() throws IOException {
      Map<Integer, Long> watermarks = new HashMap<>();
      parts.stream()
          .gather(Gatherers.mapConcurrent(Math.max(1, parts.size()), Part::readWatermarks))
          .forEach(watermarks::putAll);
      IOException failure =
          watermarks.isEmpty() && !parts.isEmpty() ? parts.getFirst().failure : null;
      if (failure != null) {
        throw failure;
      }
      return watermarks;
    }

    @Override
    public void close() throws IOException {
      for (Part part : parts) {
        if (part.reader != null) {
          part.reader.close();
        }
      }
    }
  }
}
