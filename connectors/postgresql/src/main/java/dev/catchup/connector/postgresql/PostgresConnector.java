package dev.catchup.connector.postgresql;

import dev.catchup.connector.postgresql.copy.PostgresCopyReader;
import dev.catchup.connector.postgresql.copy.WatermarkSource;
import dev.catchup.connector.postgresql.source.PostgresSourceReader;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Reads one table of PostgreSQL 16 or later, as a source or as a copy. */
public final class PostgresConnector implements SourceConnector, CopyConnector {
  private static final Duration DEFAULT_SCRUB_PERIOD = Duration.ofSeconds(40);

  @Override
  public String getName() {
    return "postgresql";
  }

  /** Omits the URL, which also selects the database. */
  @Override
  public Set<String> listAccessOptionNames() {
    return Set.of("user", "password", "scrub_period", "max_retained_wal_mib");
  }

  @Override
  public boolean distinguishesJsonNull() {
    return true;
  }

  @Override
  public boolean distinguishesJsonNull(Options options) {
    return true;
  }

  @Override
  public Source configure(Options options) {
    // Only a primary knows the head. With several hosts in the URL, this also follows a failover.
    TableLocation table = TableLocation.parseOptions(options, "primary");
    Duration scrubPeriod = options.findDuration("scrub_period").orElse(DEFAULT_SCRUB_PERIOD);
    return (_, shards, resumePoints) ->
        new PostgresSourceReader(table, shards, resumePoints, scrubPeriod);
  }

  @Override
  public List<String> listWatermarkSources() {
    return List.of("subscription", "replay", "inferred");
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    return new PostgresCopy(
        TableLocation.parseOptions(options, "any"),
        WatermarkSource.parseOption(options),
        options.findString("position_column").orElse(""));
  }

  /** A configured copy; {@code positionColumn} is empty if rows store no position. */
  private record PostgresCopy(
      TableLocation table, WatermarkSource watermarkSource, String positionColumn) implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return false;
    }

    @Override
    public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
      if (shards.size() != 1) {
        throw new IOException("a table holds one shard, but the copy lists " + shards.size());
      }
      return new PostgresCopyReader(
          table, shards.iterator().next(), hasher, watermarkSource, positionColumn);
    }
  }
}
