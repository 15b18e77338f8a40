package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** A table that holds one shard of a view; {@code positionColumn} is empty if it stores none. */
public record PostgresCopy(
    TableLocation table, WatermarkSource watermarkSource, String positionColumn, List<Field> fields)
    implements Copy {

  public static PostgresCopy parseOptions(Options options, List<Field> fields) {
    return new PostgresCopy(
        TableLocation.parseOptions(options, "any"),
        WatermarkSource.parseOption(options),
        options.findString("position_column").orElse(""),
        fields);
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
    if (shards.size() != 1) {
      throw new ConfigurationMismatchException(
          "a table holds one shard, but the copy lists " + shards.size());
    }
    return new PostgresCopyReader(this, shards.iterator().next(), hasher);
  }

  @Override
  public List<String> checkStore() throws IOException {
    try (var _ = TableSession.openSession(table, new CopySelector(fields, positionColumn))) {
      return List.of();
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }
}
