package dev.catchup.connector.postgresql.watermark;

import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.PartialWatermarksException;
import dev.catchup.spi.WatermarkValue;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Runs the operator's query, which returns one position, or rows of a shard and a position. */
record CustomQuery(String sql, WatermarkValue value) implements WatermarkQuery {
  private static final int MAX_ROW_COUNT = 100_000;

  @Override
  public Map<Integer, Long> queryWatermarks(Connection connection, Set<Integer> shards)
      throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setMaxRows(MAX_ROW_COUNT + 1);
      ResultSet result = statement.executeQuery(sql);
      int columnCount = result.getMetaData().getColumnCount();
      if (columnCount != 1 && columnCount != 2) {
        throw new ConfigurationMismatchException(
            "the query must return (position) or (shard, position), but returns %d columns"
                .formatted(columnCount));
      }
      return readRows(result, columnCount, shards);
    }
  }

  private Map<Integer, Long> readRows(ResultSet result, int columnCount, Set<Integer> shards)
      throws SQLException, IOException {
    Map<Integer, Long> watermarks = new HashMap<>();
    Map<Integer, IOException> failures = new HashMap<>();
    Set<Integer> listedShards = new HashSet<>();
    while (result.next()) {
      int shard = columnCount == 1 ? getOnlyShard(shards) : readShard(result);
      if (!listedShards.add(shard)) {
        throw new ConfigurationMismatchException(
            "the query returns several rows for shard %d; aggregate them, such as with min()"
                .formatted(shard));
      }
      if (listedShards.size() > MAX_ROW_COUNT) {
        throw new ConfigurationMismatchException(
            "the query returns more than %d rows".formatted(MAX_ROW_COUNT));
      }
      String text = result.getString(columnCount);
      if (text != null && shards.contains(shard)) {
        value
            .parseWatermark(text.strip())
            .ifPresentOrElse(
                watermark -> watermarks.put(shard, watermark),
                () -> failures.put(shard, createPositionError(shard)));
      }
    }
    return PartialWatermarksException.requireComplete(watermarks, failures);
  }

  private static int readShard(ResultSet result) throws SQLException, IOException {
    String text = result.getString(1);
    if (text == null || !text.matches("[0-9]{1,9}")) {
      throw new ConfigurationMismatchException(
          "the first of the query's two columns must be a shard number");
    }
    return Integer.parseInt(text);
  }

  /** The message omits the value, which may be the content of a record. */
  private static IOException createPositionError(int shard) {
    return new ConfigurationMismatchException(
        "the query's position for shard %d is neither a non-negative integer nor an LSN"
            .formatted(shard));
  }

  /** Returns the shard to which a single position belongs. */
  private static int getOnlyShard(Set<Integer> shards) throws IOException {
    if (shards.size() != 1) {
      throw new ConfigurationMismatchException(
          "the query gives one position, but the copy has %d shards; use a query that returns (shard, position)"
              .formatted(shards.size()));
    }
    return shards.iterator().next();
  }
}
