package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.RecordLayout;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.ViewDefinition;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** A table that holds shards of a view; {@code positionColumn} is empty if it stores none. */
public record PostgresCopy(
    TableLocation table,
    WatermarkSource watermarkSource,
    String positionColumn,
    ViewDefinition view,
    RecordLayout layout)
    implements Copy {
  public static PostgresCopy parseOptions(Options options, ViewDefinition view) {
    PostgresCopy copy =
        new PostgresCopy(
            TableLocation.parseOptions(options, "any"),
            WatermarkSource.parseOption(options),
            options.findString("position_column").orElse(""),
            view,
            parseLayout(options));
    if (view.hasSeveralRowsPerRecord() && copy.layout.getKeyMembers().isEmpty()) {
      throw new InvalidOptionException(
          "table",
          "the view has 'rows', so set key_columns to the columns that hold the source's key");
    }

    if (view.copyShardCount() > 1 && copy.watermarkSource != WatermarkSource.INFERRED) {
      throw new InvalidOptionException(
          "table",
          "subscription and replay give the watermark of one shard, but the table holds %d; use a watermark query"
              .formatted(view.copyShardCount()));
    }
    return copy;
  }

  /** A table whose own key is the source's holds one row for all shards that have a key. */
  public static ShardStorage getShardStorage(Options options, ViewDefinition view) {
    RecordLayout layout = parseLayout(options);
    if (view.copyShardCount() > 1 && !layout.hasShards()) {
      return ShardStorage.UNLABELED;
    }
    return view.sourceShardCount() > 1
            && layout.findShardMember().isPresent()
            && layout.getKeyMembers().isEmpty()
        ? ShardStorage.SHARED
        : ShardStorage.SEPARATE;
  }

  private static RecordLayout parseLayout(Options options) {
    return new RecordLayout(options, "column");
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
    return new PostgresCopyReader(this, shards, hasher);
  }

  @Override
  public List<String> checkStore() throws IOException {
    try (var _ = TableSession.openSession(table, new CopySelector(this))) {
      return List.of();
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }
}
