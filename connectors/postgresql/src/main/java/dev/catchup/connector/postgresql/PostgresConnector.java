package dev.catchup.connector.postgresql;

import dev.catchup.connector.postgresql.copy.PostgresCopy;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import dev.catchup.spi.ViewDefinition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads tables of PostgreSQL 16 or later, as a source or as a copy. */
public final class PostgresConnector implements SourceConnector, CopyConnector {
  @Override
  public String getName() {
    return "postgresql";
  }

  /** Omits the URL, which also selects the database. Another table has another history ID. */
  @Override
  public Set<String> listAccessOptionNames() {
    return Set.of(
        "user",
        "password",
        "table",
        PostgresSource.STANDBY_URL,
        "scrub_period",
        "max_retained_wal_mib",
        ReadBudget.OPTION_NAME);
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
    return configure(options, 1);
  }

  @Override
  public Source configure(Options options, int shardCount) {
    Set<Integer> shards = IntStream.range(0, shardCount).boxed().collect(Collectors.toSet());
    return PostgresSource.parseOptions(options, shards, shardCount > 1);
  }

  @Override
  public Optional<Source> configureServer(Options options, Set<Integer> shards) {
    return Optional.of(PostgresSource.parseOptions(options, shards, true));
  }

  @Override
  public boolean hasOneLogPerServer() {
    return true;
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
