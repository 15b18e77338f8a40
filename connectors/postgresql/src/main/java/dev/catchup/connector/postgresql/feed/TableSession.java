package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.stream.TableChannel;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;

/** One table of a {@link ServerSession}. */
public final class TableSession {
  private final ServerSession server;
  private final TableLocation table;
  private final TableSchema.Selector selector;
  private final boolean isBackfill;
  private final SchemaCache cache;

  public TableSession(ServerSession server, TableLocation table, TableSchema.Selector selector) {
    this(server, table, selector, false, new SchemaCache());
  }

  /** {@code isBackfill} permits another session of the same table. */
  public TableSession(
      ServerSession server,
      TableLocation table,
      TableSchema.Selector selector,
      boolean isBackfill,
      SchemaCache cache) {
    this.cache = cache;
    this.isBackfill = isBackfill;
    this.server = server;
    this.table = table;
    this.selector = selector;
  }

  public ServerSession getServer() {
    return server;
  }

  public TableLocation getTable() {
    return table;
  }

  public Connection getConnection() {
    return server.getConnection();
  }

  public String formatHistoryId(long tableOid) {
    return server.getSystemId() + "-" + tableOid;
  }

  /** See {@link SourceSchema#storeId}. */
  public String formatStoreId(TableSchema schema) {
    return server.getSettings().databaseId() + "/" + schema.getOid();
  }

  /** Returns one line for each server on which the table is the source's own. */
  public String formatStoreIds(TableSchema schema) {
    String primaryId = server.getPrimaryDatabaseId();
    return formatStoreId(schema)
        + (primaryId.isEmpty() ? "" : "\n" + primaryId + "/" + schema.getOid());
  }

  public TableChannel openChannel(TableSchema schema) throws IOException {
    return server.getRouter().openChannel(schema, isBackfill);
  }

  public ServerStatus readStatus() throws SQLException {
    return server.readStatus();
  }

  public TableSchema readSchema(String preferredPublication) throws SQLException, IOException {
    String serverId = server.getSystemId() + "/" + server.getSettings().databaseId();
    TableSchema schema = cache.findSchema(serverId, preferredPublication).orElse(null);
    if (schema == null) {
      schema =
          table
              .spellKeys(
                  SchemaReader.readSchema(getConnection(), table.name(), preferredPublication))
              .readExpressions(getConnection());
      cache.putSchema(serverId, schema);
    }
    return selector.selectColumns(schema);
  }

  /** Reads the schema under the feed's publication, which the first call of a session chooses. */
  public TableSchema readFeedSchema(String preferredPublication) throws SQLException, IOException {
    TableSchema schema = readSchema(server.choosePublication(preferredPublication));
    server.getRouter().requirePublication(schema);
    return schema;
  }
}
