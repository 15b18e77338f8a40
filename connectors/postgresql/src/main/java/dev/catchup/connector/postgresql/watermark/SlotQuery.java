package dev.catchup.connector.postgresql.watermark;

import com.google.common.collect.Maps;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;

/** Reads the LSN through which the consumer of a logical slot has confirmed every commit. */
record SlotQuery(String slotName) implements WatermarkQuery {
  private static final String QUERY =
      """
      SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots
      WHERE slot_name = ? AND slot_type = 'logical' AND database = current_database()
      """;

  @Override
  public Map<Integer, Long> queryWatermarks(Connection connection, Set<Integer> shards)
      throws SQLException, IOException {
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setString(1, slotName);
      ResultSet result = statement.executeQuery();
      if (!result.next()) {
        throw new ConfigurationMismatchException(
            "database %s has no logical slot '%s'; pg_replication_slots lists the applier's slot"
                .formatted(connection.getCatalog(), slotName));
      }
      long position = result.getLong(1);
      // The LSN is null while the slot is being created.
      return result.wasNull() ? Map.of() : Maps.toMap(shards, _ -> position);
    }
  }
}
