package dev.catchup.connector.postgresql.server;

import dev.catchup.connector.support.ClockLead;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * The settings of a server that decide whether and how it can be followed.
 *
 * @param databaseId differs between any two running servers, also a primary and its standby
 * @param maxSlotWalMib {@code max_slot_wal_keep_size}; negative if slots may retain any amount
 * @param clockLead none on a standby, whose commit times are its primary's
 */
public record ServerSettings(String databaseId, long maxSlotWalMib, ClockLead clockLead) {
  /** The SQL expression for {@link #databaseId}. */
  public static final String DATABASE_ID =
      "concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), current_database())";

  private static final int MIN_MAJOR_VERSION = 16;

  /** Avoids pg_settings, which takes the server most of a millisecond. */
  private static final String QUERY =
      """
      SELECT %s,
        pg_size_bytes(current_setting('max_slot_wal_keep_size')) >> 20,
        current_setting('wal_level'),
        pg_is_in_recovery() AND NOT current_setting('hot_standby_feedback')::bool,
        pg_is_in_recovery(), (extract(epoch FROM clock_timestamp()) * 1000)::int8
      """
          .formatted(DATABASE_ID);

  /** Refuses a server on which a slot would not work. */
  public static ServerSettings readSettings(Connection connection)
      throws SQLException, IOException {
    checkVersion(connection);
    long startMillis = System.currentTimeMillis();
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      ResultSet result = statement.executeQuery();
      result.next();
      if (!result.getString(3).equals("logical")) {
        throw new ConfigurationMismatchException(
            "wal_level is '%s'; set it to 'logical', and restart the server"
                .formatted(result.getString(3)));
      }
      if (result.getBoolean(4)) {
        throw new ConfigurationMismatchException(
            "the standby has hot_standby_feedback = off, so a vacuum on the primary would"
                + " invalidate the replication slot; set it to on");
      }
      return new ServerSettings(
          result.getString(1),
          result.getLong(2),
          result.getBoolean(5)
              ? ClockLead.NONE
              : ClockLead.measureLead(result.getLong(6), startMillis));
    }
  }

  /** Refuses a server whose change feed and subscriptions this connector cannot read. */
  public static void checkVersion(Connection connection) throws SQLException, IOException {
    int majorVersion = connection.getMetaData().getDatabaseMajorVersion();
    if (majorVersion < MIN_MAJOR_VERSION) {
      throw new ConfigurationMismatchException(
          "the server runs PostgreSQL %d, but catchup needs %d or later"
              .formatted(majorVersion, MIN_MAJOR_VERSION));
    }
  }

  public boolean boundsSlots() {
    return maxSlotWalMib >= 0;
  }
}
