package dev.catchup.connector.postgresql.feed;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LockWatch;
import dev.catchup.connector.postgresql.server.ReplicationSlot;
import dev.catchup.connector.postgresql.server.ScanConnections;
import dev.catchup.connector.postgresql.server.ServerSettings;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotLostException;
import dev.catchup.connector.postgresql.server.WalBudget;
import dev.catchup.connector.postgresql.stream.FeedRouter;
import dev.catchup.connector.postgresql.table.CatalogWatch;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.postgresql.toast.EarlierValues;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the followed tables of one database share: a connection for queries, and a slot with its
 * connection and its feed. Confined to one thread.
 */
public final class ServerSession implements AutoCloseable {
  /** The time between two reads of the head; see journal/postgresql-one-sender.md. */
  public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOGGER = LoggerFactory.getLogger(ServerSession.class);
  private static final long SETTINGS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long PUBLICATION_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long IDLE_RECEIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  private List<TableLocation> tables;
  private long nextPublicationCheckNanos = System.nanoTime();
  private final long maxRetainedWalMib;
  private final Connection connection;
  private final Database database;

  private final ReplicationSlot slot;
  private final String systemId;
  private final WalBudget walBudget;
  private final EarlierValues earlierValues;
  private final ScanConnections scanConnections;
  private final CatalogWatch catalogWatch;
  private final LockWatch lockWatch;
  private @Nullable FeedRouter router;
  private ServerSettings settings;
  private long settingsNanos = System.nanoTime();
  private long idleCheckNanos = System.nanoTime() - IDLE_CHECK_INTERVAL_NANOS;
  private long idleReceiveNanos = System.nanoTime();
  private String primaryDatabaseId = "";

  private ServerSession(List<TableLocation> tables, Connection connection)
      throws SQLException, IOException {
    this.tables = tables;
    this.connection = connection;
    maxRetainedWalMib = tables.getFirst().maxRetainedWalMib();
    database = tables.getFirst().database().pinHost(connection);
    ServerStatus.readStatus(connection, "").checkSynchronousReplication();
    settings = ServerSettings.readSettings(connection);
    walBudget = new WalBudget(maxRetainedWalMib);
    earlierValues = new EarlierValues(database);
    scanConnections = new ScanConnections(database, tables.getFirst().isListed());
    lockWatch = new LockWatch(connection);
    catalogWatch = new CatalogWatch(connection);
    slot =
        new ReplicationSlot(
            database.openReplicationConnection(Database.measureRoundTrip(connection)));
    try {
      systemId = slot.identifySystem();
    } catch (SQLException | RuntimeException e) {
      slot.close();
      throw e;
    }
  }

  /**
   * Connects, and refuses a server that cannot be followed. It creates no slot.
   *
   * @param tables at least one, which differ only in their names
   */
  public static ServerSession openSession(List<TableLocation> tables)
      throws SQLException, IOException {
    Connection connection = tables.getFirst().database().openConnection();
    try {
      return new ServerSession(tables, connection);
    } catch (SQLException | IOException | RuntimeException e) {
      Database.abortConnection(connection);
      throw e;
    }
  }

  /** Returns the database on this session's host. */
  public Database getDatabase() {
    return database;
  }

  public Connection getConnection() {
    return connection;
  }

  public ServerSettings getSettings() {
    return settings;
  }

  /** Returns an empty string unless this session is on the standby of a source. */
  public String getPrimaryDatabaseId() {
    return primaryDatabaseId;
  }

  public void setPrimaryDatabaseId(String databaseId) {
    primaryDatabaseId = databaseId;
  }

  public ReplicationSlot getSlot() {
    return slot;
  }

  public WalBudget getWalBudget() {
    return walBudget;
  }

  public LockWatch getLockWatch() {
    return lockWatch;
  }

  public ScanConnections getScanConnections() {
    return scanConnections;
  }

  public CatalogWatch getCatalogWatch() {
    return catalogWatch;
  }

  public EarlierValues getEarlierValues() {
    return earlierValues;
  }

  /** Returns the lower of the two limits on the WAL that the slot retains. */
  public long getMaxWalMib() {
    return settings.boundsSlots()
        ? Math.min(maxRetainedWalMib, settings.maxSlotWalMib())
        : maxRetainedWalMib;
  }

  /** Replaces a feed that has not streamed; the slot has every commit above {@code position}. */
  public void openFeed(long position) {
    router =
        new FeedRouter(
            slot,
            connection,
            position,
            maxRetainedWalMib,
            tables.size() > 1 || tables.getFirst().isListed());
  }

  /** Refuses a table that cannot be followed, in a session that is to have no slot. */
  public List<TableSchema> checkTables(TableSchema.Selector selector)
      throws SQLException, IOException {
    openFeed(0);
    List<TableSchema> schemas = new ArrayList<>();
    for (TableLocation table : tables) {
      schemas.add(new TableSession(this, table, selector).readFeedSchema(""));
    }
    return schemas;
  }

  /** Creates a slot and its feed; {@code durableName} is null for a temporary one. */
  public void createSlot(@Nullable String durableName) throws SQLException, IOException {
    openFeed(slot.createSlot(durableName, connection));
  }

  public FeedRouter getRouter() {
    return requireNonNull(router, "openFeed has not been called");
  }

  public ServerStatus readStatus() throws SQLException {
    return ServerStatus.readStatus(connection, slot.getName());
  }

  /** Throws if another host of the URL has replaced this session's. */
  public void checkHost() throws SQLException {
    tables.getFirst().database().checkHost(connection);
  }

  /** Reads the head, and refuses a slot that cannot or must not be used any longer. */
  public ServerStatus checkSlot() throws SQLException, IOException {
    checkHost();
    ServerStatus status = readStatus();
    status.checkSynchronousReplication();
    if (status.slotPosition() == 0) {
      throw new SlotLostException("the server dropped its replication slot");
    }
    if (System.nanoTime() - settingsNanos >= SETTINGS_INTERVAL_NANOS) {
      settings = ServerSettings.readSettings(connection);
      settingsNanos = System.nanoTime();
    }
    if (slot.isDurable() && !settings.boundsSlots()) {
      throw new SlotLostException("max_slot_wal_keep_size no longer limits its durable slot");
    }
    if (walBudget.isExceeded(status, System.nanoTime())) {
      throw new SlotLostException(
          "its replication slot reached max_retained_wal_mib=" + maxRetainedWalMib);
    }
    return status;
  }

  /** Keeps both connections from timing out while the feed is not read. */
  public void sendHeartbeat() throws SQLException {
    if (slot.isStreaming()) {
      getRouter().reportPosition(false);
    } else {
      slot.identifySystem();
    }
    Database.executeStatement(connection, "SELECT");
  }

  /**
   * Keeps the slot while the audit is paused, within its limits. A server that shuts down ends the
   * query connection, which fails this call, and then waits until the feed's is closed.
   */
  public void keepSlot() throws SQLException, IOException {
    long nowNanos = System.nanoTime();
    if (nowNanos - idleCheckNanos < IDLE_CHECK_INTERVAL_NANOS) {
      return;
    }
    idleCheckNanos = nowNanos;
    earlierValues.close();
    ServerStatus status = checkSlot();
    sendHeartbeat();
    // tcp_user_timeout ends a connection whose receive window stays closed.
    if (slot.isStreaming() && nowNanos - idleReceiveNanos >= IDLE_RECEIVE_INTERVAL_NANOS) {
      idleReceiveNanos = nowNanos;
      FeedRouter feed = getRouter();
      feed.receiveMessages(
          () -> feed.isAtHead(status), status, System.nanoTime() + IDLE_CHECK_INTERVAL_NANOS);
    }
  }

  @Override
  public void close() {
    if (router != null) {
      router.close();
    }
    earlierValues.close();
    scanConnections.close();
    slot.close();
    Database.abortConnection(connection);
  }

  /** Returns the system ID and the timeline. */
  public String getSystemId() {
    return systemId;
  }

  /** Returns the feed's publication, or else the best one. */
  String choosePublication(String preferredName) throws SQLException {
    String name = getRouter().getPublication();
    return name.isEmpty() ? findBestPublication(preferredName) : name;
  }

  /**
   * Returns whether a listed table needs another publication than the feed's, so that {@link
   * #findBestPublication}, which queries each of {@code presentTables}, is worth calling.
   */
  public boolean shouldReviewPublication(Supplier<List<TableLocation>> presentTables) {
    if (router == null
        || !tables.getFirst().isListed()
        || System.nanoTime() - nextPublicationCheckNanos < 0
        || !router.drainRefusal()) {
      return false;
    }
    nextPublicationCheckNanos = System.nanoTime() + PUBLICATION_CHECK_INTERVAL_NANOS;
    tables = presentTables.get();
    return true;
  }

  /** Returns the publication that has the most of the tables. */
  public String findBestPublication(String preferredName) throws SQLException {
    // Of equal counts, the first one wins.
    Map<String, Integer> tableCounts = new LinkedHashMap<>();
    if (tables.getFirst().selection() == TableLocation.Selection.WILDCARD) {
      tableCounts.put(preferredName, 0);
      SchemaReader.listOpenPublications(connection).forEach(name -> tableCounts.put(name, 0));
    }
    for (TableLocation table : tables) {
      try {
        SchemaReader.listPublications(connection, table.name(), preferredName)
            .forEach(name -> tableCounts.merge(name, 1, Integer::sum));
      } catch (SQLException | IOException e) {
        if (connection.isClosed()) {
          throw new SQLException(e.getMessage(), e);
        }
        LOGGER.debug("The follower of {} reports this failure", table.name(), e);
      }
    }
    return tableCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(preferredName);
  }
}
