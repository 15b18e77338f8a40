package dev.catchup.connector.postgresql.watermark;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.Watermark;
import dev.catchup.spi.copy.Watermarks;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;

/** Reads the LSN through which the consumer of a logical slot has confirmed every commit. */
final class SlotQuery implements WatermarkQuery {
  private static final String DEBEZIUM_APPLICATION_NAME = "Debezium Streaming";

  private static final String QUERY =
      """
      SELECT confirmed_flush_lsn - '0/0', application_name
      FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid
      WHERE slot_name = ? AND slot_type = 'logical' AND database = current_database()
      """;

  private final String slotName;

  /** Of the slot's last consumer, which may have disconnected since. */
  private volatile String applicationName = "";

  SlotQuery(String slotName) {
    this.slotName = slotName;
  }

  String getSlotName() {
    return slotName;
  }

  @Override
  public Watermarks queryWatermarks(Connection connection, Set<ShardId> shards)
      throws SQLException, IOException {
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setString(1, slotName);
      ResultSet result = statement.executeQuery();
      if (!result.next()) {
        throw new ConfigurationMismatchException(
            "database %s has no logical slot '%s'; pg_replication_slots lists the applier's slot"
                .formatted(connection.getCatalog(), slotName));
      }
      applicationName = requireNonNullElse(result.getString(2), applicationName);
      if (applicationName.startsWith(DEBEZIUM_APPLICATION_NAME)) {
        throw new ConfigurationMismatchException(
            ("Debezium reads the slot '%s', and confirms what it has passed on, not what the copy holds; use the sink's"
                    + " own progress. If Debezium itself writes the copy, select confirmed_flush_lsn with 'query'")
                .formatted(slotName));
      }
      long position = result.getLong(1);
      // The LSN is null while the slot is being created.
      return new Watermarks(
          result.wasNull() ? Map.of() : Maps.toMap(shards, _ -> Watermark.of(position)), Map.of());
    }
  }
}
