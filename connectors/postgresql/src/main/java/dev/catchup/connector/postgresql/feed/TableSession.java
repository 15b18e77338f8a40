package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ReplicationSlot;
import dev.catchup.connector.postgresql.server.ServerSettings;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;

/** The two connections through which a table is followed: one for queries, and one for the slot. */
public final class TableSession implements AutoCloseable {
  private final TableLocation table;
  private final TableSchema.Selector selector;
  private final Connection connection;
  private final ServerSettings settings;
  private final ReplicationSlot slot;
  private final String systemId;

  private TableSession(TableLocation table, TableSchema.Selector selector, Connection connection)
      throws SQLException, IOException {
    this.table = table;
    this.selector = selector;
    this.connection = connection;
    settings = checkServer(connection);
    readSchema("");
    slot = new ReplicationSlot(table.database().openReplicationConnection());
    try {
      systemId = slot.identifySystem();
    } catch (SQLException | RuntimeException e) {
      slot.close();
      throw e;
    }
  }

  /** Connects, and refuses a server or a table that cannot be followed. It creates no slot. */
  public static TableSession openSession(TableLocation table, TableSchema.Selector selector)
      throws SQLException, IOException {
    table.backoff().checkDelay();
    Connection connection = table.database().openConnection();
    try {
      return new TableSession(table, selector, connection);
    } catch (SQLException | IOException | RuntimeException e) {
      Database.abortConnection(connection);
      throw e;
    }
  }

  public TableLocation getTable() {
    return table;
  }

  public Connection getConnection() {
    return connection;
  }

  public ServerSettings getSettings() {
    return settings;
  }

  /** Returns the lower of the two limits on the WAL that the slot retains. */
  public long getMaxWalMib() {
    return settings.boundsSlots()
        ? Math.min(table.maxRetainedWalMib(), settings.maxSlotWalMib())
        : table.maxRetainedWalMib();
  }

  public ReplicationSlot getSlot() {
    return slot;
  }

  public String formatHistoryId(TableSchema schema) {
    return systemId + "-" + schema.getOid();
  }

  /** See {@link SourceSchema#storeId}. */
  public String formatStoreId(TableSchema schema) {
    return settings.databaseId() + "/" + schema.getOid();
  }

  public ServerStatus readStatus() throws SQLException {
    return ServerStatus.readStatus(connection, slot.getName());
  }

  public TableSchema readSchema(String preferredPublication) throws SQLException, IOException {
    return selector.selectColumns(
        SchemaReader.readSchema(connection, table.name(), preferredPublication));
  }

  /** Keeps both connections from timing out while the slot does not stream. */
  public void sendHeartbeat() throws SQLException {
    slot.identifySystem();
    Database.executeStatement(connection, "SELECT");
  }

  @Override
  public void close() {
    slot.close();
    Database.abortConnection(connection);
  }

  private static ServerSettings checkServer(Connection connection)
      throws SQLException, IOException {
    ServerStatus.readStatus(connection, "").checkSynchronousReplication();
    return ServerSettings.readSettings(connection);
  }
}
