package dev.catchup.connector.postgresql.watermark;

import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;

/** One way to ask a database for watermarks. */
interface WatermarkQuery {
  /** Returns the last applied position of those of {@code shards} that have one. */
  Map<Integer, Long> queryWatermarks(Connection connection, Set<Integer> shards)
      throws SQLException, IOException;

  /** Returns the shard to which a single position belongs. */
  static int getOnlyShard(Set<Integer> shards, String origin) throws IOException {
    if (shards.size() != 1) {
      throw new ConfigurationMismatchException(
          "%s gives one position, but the copy has %d shards; use a query that returns (shard, position)"
              .formatted(origin, shards.size()));
    }
    return shards.iterator().next();
  }
}
