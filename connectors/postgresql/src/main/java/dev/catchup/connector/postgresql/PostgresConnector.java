package dev.catchup.connector.postgresql;

import dev.catchup.connector.postgresql.copy.PostgresCopy;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.Field;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import dev.catchup.spi.ViewDefinition;
import java.util.List;
import java.util.Set;

/** Reads one table of PostgreSQL 16 or later, as a source or as a copy. */
public final class PostgresConnector implements SourceConnector, CopyConnector {
  @Override
  public String getName() {
    return "postgresql";
  }

  /** Omits the URL, which also selects the database. */
  @Override
  public Set<String> listAccessOptionNames() {
    return Set.of(
        "user", "password", "scrub_period", "max_retained_wal_mib", ReadBudget.OPTION_NAME);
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
    return PostgresSource.parseOptions(options);
  }

  @Override
  public Source configure(Options options, int shardCount) {
    if (shardCount != 1) {
      throw new InvalidOptionException(
          "table",
          "a table is one shard, but source.shards is %d; set it to 1".formatted(shardCount));
    }
    return configure(options);
  }

  @Override
  public List<String> listWatermarkSources() {
    return List.of("subscription", "replay", "inferred");
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    return configure(options, new ViewDefinition(fields, false, 1));
  }

  @Override
  public Copy configure(Options options, ViewDefinition view) {
    return PostgresCopy.parseOptions(options, view);
  }

  @Override
  public ShardStorage getShardStorage(Options options, ViewDefinition view) {
    return PostgresCopy.getShardStorage(options, view);
  }
}
