package dev.catchup.connector.postgresql.watermark;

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
}
