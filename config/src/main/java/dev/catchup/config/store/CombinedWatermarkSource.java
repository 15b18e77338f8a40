package dev.catchup.config.store;

import dev.catchup.config.ShardSet;
import dev.catchup.spi.PartialWatermarksException;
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

/** A {@code watermark_source} that is a list, each of whose entries serves some shards. */
record CombinedWatermarkSource(Map<ShardSet, WatermarkSource> sourcesByShards)
    implements WatermarkSource {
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
    private final Map<Integer, IOException> failures = new HashMap<>();

    Part(WatermarkSource source, Set<Integer> shards) {
      this.source = source;
      this.shards = shards;
    }

    /** Omits the shards in {@link #failures}, so that a failure affects only these. */
    Map<Integer, Long> readWatermarks() {
      Map<Integer, Long> watermarks = new HashMap<>();
      failures.clear();
      PartialWatermarksException.collectWatermarks(
          () -> {
            reader = reader == null ? source.openReader(shards) : reader;
            return reader.readWatermarks();
          },
          shards,
          watermarks,
          failures);
      watermarks.keySet().retainAll(shards);
      return watermarks;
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
      Map<Integer, IOException> failures = new HashMap<>();
      parts.forEach(part -> failures.putAll(part.failures));
      return PartialWatermarksException.requireComplete(watermarks, failures);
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
