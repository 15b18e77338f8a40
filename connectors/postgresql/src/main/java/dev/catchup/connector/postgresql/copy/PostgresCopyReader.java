package dev.catchup.connector.postgresql.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotLostException;
import dev.catchup.connector.postgresql.table.CatalogVersions;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the tables of a copy through one slot. A table that fails affects only its own shards.
 */
final class PostgresCopyReader implements CopyReader {
  private interface TableStep {
    void run(CopyTable table) throws SQLException, IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCopyReader.class);

  /** The longest wait for the feed to reach the head; a new snapshot is then the faster way. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  /** The feed is read between two such parts of a verification. */
  private static final Duration VERIFICATION_SLICE = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final WatermarkSource watermarkSource;
  private final List<CopyTable> tables;
  private final CopyScrub scrub;
  private final WriteVisibility visibility = new WriteVisibility();
  private @Nullable ServerSession session;

  PostgresCopyReader(WatermarkSource watermarkSource, List<CopyTable> tables) {
    this.watermarkSource = watermarkSource;
    this.tables = tables;
    scrub = new CopyScrub(tables);
  }

  @Override
  public void setSourceSchema(SourceSchema schema) {
    tables.forEach(table -> table.setSourceSchemas(Maps.toMap(table.getShards(), _ -> schema)));
  }

  @Override
  public void setSourceSchemas(Map<Integer, SourceSchema> schemasByShard) {
    tables.forEach(table -> table.setSourceSchemas(schemasByShard));
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    try {
      if (!tryReadTables(sink)) {
        readTables(sink);
      }
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
    IOException firstFailure = tables.getFirst().getFailure();
    if (tables.size() == 1 && firstFailure != null) {
      throw firstFailure;
    }
    for (CopyTable table : tables) {
      table.reportFailure(sink);
    }
  }

  @Override
  public boolean hasReadWritesBefore(long nanos) {
    return visibility.hasReadWritesBefore(nanos);
  }

  @Override
  public void checkIdleResources() {
    try {
      if (session != null) {
        session.keepSlot();
      }
    } catch (SQLException | IOException e) {
      LOGGER.info("Closing the idle session of the copy: {}", e.getMessage());
      close();
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    return scrub.scrubStorage(maxByteCount);
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    getTable(shard).listKeys(shard, consumer);
  }

  @Override
  public List<RowFields> readRecord(int shard, byte[] key) throws IOException {
    return getTable(shard).readRecord(shard, key);
  }

  @Override
  public void close() {
    tables.forEach(CopyTable::stopFollowing);
    visibility.discardSamples();
    if (session != null) {
      session.close();
      session = null;
    }
  }

  /** Returns false if some table needs a new snapshot. */
  private boolean tryReadTables(CopySink sink) throws SQLException, IOException {
    try {
      readTables(sink);
      return tables.stream()
          .noneMatch(table -> table.getFailure() instanceof SnapshotRequiredException);
    } catch (SnapshotRequiredException | SlotLostException e) {
      LOGGER.info("Reading the copy again, because {}", e.getMessage());
      close();
      return false;
    }
  }

  private void readTables(CopySink sink) throws SQLException, IOException {
    for (CopyTable table : tables) {
      table.beginRead();
    }
    if (session == null && !hasEveryTableFailed()) {
      openSession();
    }
    if (!hasEveryTableFailed()) {
      readServer(requireNonNull(session), sink);
    }
    if (hasEveryTableFailed()) {
      // No table needs the slot, and the next session may choose another publication.
      close();
    }
  }

  private void openSession() throws SQLException, IOException {
    ServerSession server =
        ServerSession.openSession(tables.stream().map(CopyTable::getLocation).toList());
    session = server;
    checkRole(server.readStatus());
    for (CopyTable table : tables) {
      table.joinSession(server);
      table.runStep(table::checkTable);
    }
    if (!hasEveryTableFailed()) {
      server.createSlot(null);
    }
  }

  private void readServer(ServerSession server, CopySink sink) throws SQLException, IOException {
    boolean hasAuditedTable = tables.stream().anyMatch(CopyTable::isFollowing);
    for (CopyTable table : tables) {
      if (!table.isFollowing() && table.getFailure() == null) {
        table.runStep(() -> table.scanTable(sink, hasAuditedTable));
        server.sendHeartbeat();
      }
    }
    runSteps(table -> table.finishSnapshot(READ_TIMEOUT, sink));
    if (hasEveryTableFailed()) {
      return;
    }
    ServerStatus status = readToHead(server, sink);
    while (!continueVerifications(sink)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      Database.checkInterrupt();
      status = readToHead(server, sink);
    }
    ServerStatus lastStatus = status;
    runSteps(table -> table.reportWatermark(lastStatus, sink));
  }

  private ServerStatus readToHead(ServerSession server, CopySink sink)
      throws SQLException, IOException {
    runSteps(CopyTable::readProgress);
    long statusNanos = System.nanoTime();
    ServerStatus status = server.checkSlot();
    checkRole(status);
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    if (!server.getRouter().readToHead(status, deadlineNanos, () -> applyMessages(sink))) {
      throw new IOException("the change feed did not reach the head within " + READ_TIMEOUT);
    }
    runSteps(table -> table.finishChanges(status, sink));
    visibility.recordRead(statusNanos, status, server.getRouter().getPosition());
    Map<String, String> versions =
        CatalogVersions.readVersions(
            server.getConnection(),
            tables.stream()
                .filter(CopyTable::isFollowing)
                .map(table -> table.getLocation().name())
                .toList());
    runSteps(table -> table.checkSchema(versions.get(table.getLocation().name()), sink));
    return status;
  }

  private boolean applyMessages(CopySink sink) throws IOException {
    boolean areAllEmpty = true;
    for (CopyTable table : tables) {
      areAllEmpty &= table.applyMessages(sink);
    }
    return areAllEmpty;
  }

  /** Returns false if one needs more time or more of the feed. */
  private boolean continueVerifications(CopySink sink) throws IOException {
    long deadlineNanos = System.nanoTime() + VERIFICATION_SLICE.toNanos();
    runSteps(
        table ->
            table.continueVerification(Duration.ofNanos(deadlineNanos - System.nanoTime()), sink));
    return tables.stream().noneMatch(CopyTable::needsVerification);
  }

  private void runSteps(TableStep step) throws IOException {
    for (CopyTable table : tables) {
      table.runStep(() -> step.run(table));
    }
  }

  private void checkRole(ServerStatus status) throws ConfigurationMismatchException {
    if (watermarkSource == WatermarkSource.REPLAY && !status.isStandby()) {
      throw new ConfigurationMismatchException(
          "watermark_source is replay, but the server is not a standby");
    }
  }

  private boolean hasEveryTableFailed() {
    return tables.stream().allMatch(table -> table.getFailure() != null);
  }

  private CopyTable getTable(int shard) {
    return tables.stream()
        .filter(table -> table.getShards().contains(shard))
        .findFirst()
        .orElseThrow();
  }
}
