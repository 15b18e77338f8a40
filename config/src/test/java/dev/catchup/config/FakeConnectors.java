package dev.catchup.config;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Field;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceConnector;
import dev.catchup.spi.SourceReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Connectors whose stores expose the options that they were configured with. */
public final class FakeConnectors {
  private FakeConnectors() {}

  record LogSource(
      String topic,
      Optional<Long> batchSize,
      Optional<Boolean> isSecure,
      Optional<Duration> timeout,
      List<String> servers,
      Map<String, String> properties)
      implements Source {
    @Override
    public SourceReader openReader(
        String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints) {
      throw new AssertionError("loading a configuration must not open the source");
    }
  }

  record FilesCopy(Path path, List<Field> fields, Optional<String> watermarkSource)
      implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return true;
    }

    @Override
    public boolean hasSharedWatermark() {
      return watermarkSource.isPresent() && path.endsWith("shared");
    }

    @Override
    public CopyReader openReader(Set<Integer> shards, RowHasher hasher) {
      throw new AssertionError("loading a configuration must not open a copy");
    }
  }

  public static final class LogConnector implements SourceConnector {
    @Override
    public String getName() {
      return "log";
    }

    @Override
    public boolean hasCrossShardEntries(Options options) {
      return options.findLong("batch_size").orElse(0L) < 0;
    }

    @Override
    public Set<String> listAccessOptionNames() {
      return Set.of("properties");
    }

    @Override
    public Source configure(Options options) {
      String topic = options.getString("topic");
      if (topic.contains(" ")) {
        throw new InvalidOptionException("topic", "topic '" + topic + "' contains a space");
      }
      return new LogSource(
          topic,
          options.findLong("batch_size"),
          options.findBoolean("secure"),
          options.findDuration("timeout"),
          options.getStringList("servers"),
          options.getStringMap("properties"));
    }
  }

  record TableSource(String url, Map<Integer, String> tablesByShard) implements Source {
    @Override
    public SourceReader openReader(
        String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints) {
      throw new AssertionError("loading a configuration must not open the source");
    }
  }

  public static final class TablesConnector implements SourceConnector {
    @Override
    public String getName() {
      return "tables";
    }

    @Override
    public Source configure(Options options) {
      return configureServer(options, Set.of(0)).orElseThrow();
    }

    @Override
    public Optional<Source> configureServer(Options options, Set<Integer> shards) {
      return Optional.of(
          new TableSource(options.getString("url"), options.getStringsByShard("table", shards)));
    }

    @Override
    public boolean hasOneLogPerServer() {
      return true;
    }
  }

  public static final class FilesConnector implements CopyConnector {
    @Override
    public String getName() {
      return "files";
    }

    @Override
    public Copy configure(Options options, List<Field> fields) {
      return new FilesCopy(options.getPath("path"), fields, options.findString("watermark_source"));
    }

    @Override
    public List<String> listWatermarkSources() {
      return List.of("manifest");
    }
  }
}
