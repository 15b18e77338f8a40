package dev.catchup.connector.postgresql.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.integrity.IntegrityScrub;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.SlotLostException;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.support.pacing.Polling;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.CopyShardSelection;
import dev.catchup.spi.copy.FieldStorage;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.PacedScrub;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableScrub;
import dev.catchup.spi.copy.SchemaDependent;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.TypedStorage;
import dev.catchup.spi.copy.Visibility;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the tables of a copy through one slot. A table that fails affects only its own shards.
 */
final class PostgresCopyReader
    implements CopyReader,
        CopyShardSelection,
        PacedScrub,
        ResumableScrub,
        KeyListing,
        RecordLookup,
        SchemaDependent,
        TypedStorage,
        IdleMaintenance {
  private interface TableStep {
    void run(CopyTable table) throws SQLException, IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCopyReader.class);

  /** The longest wait for the feed to reach the head; a new snapshot is then the faster way. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  /** The feed is read between two such parts of a verification. */
  private static final Duration VERIFICATION_SLICE = Duration.ofSeconds(1);

  /** After this time the other tables are audited without those that need a verification. */
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(3);

  /** The time of each read in which tables are scanned, while others are audited. */
  private static final Duration SCAN_SLICE = Duration.ofMillis(500);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final WatermarkSource watermarkSource;
  private final Function<Set<ShardId>, List<CopyTable>> tableFactory;

  /** The scrub's thread reads it too. */
  private final List<CopyTable> tables = new CopyOnWriteArrayList<>();

  private final Map<ShardId, CopyTable> tablesByShard = new ConcurrentHashMap<>();
  private final IdleTables idleTables = new IdleTables();
  private final CopyScrub scrub;
  private final WriteVisibility visibility = new WriteVisibility();
  private final IntegrityScrub integrity = new IntegrityScrub(this::openScrubConnection);
  private volatile @Nullable ServerSession session;
  private @Nullable SubscriptionCatalog subscriptions;

  /** Present while some table needs a verification. */
  private OptionalLong verificationStartNanos = OptionalLong.empty();

  /** Those that all tables have. */
  private Map<ShardId, SourceSchema> sourceSchemas = Map.of();

  PostgresCopyReader(
      WatermarkSource watermarkSource,
      Set<ShardId> shards,
      Function<Set<ShardId>, List<CopyTable>> tableFactory) {
    this.watermarkSource = watermarkSource;
    this.tableFactory = tableFactory;
    scrub = new CopyScrub(tables, integrity, this::openScrubConnection);
    addTables(shards);
  }

  /** A table that gains a shard is scanned again. */
  @Override
  public void addShards(Set<ShardId> shards) {
    Set<String> names = shards.stream().map(ShardId::table).collect(Collectors.toSet());
    Set<ShardId> siblings =
        tablesByShard.keySet().stream()
            .filter(shard -> names.contains(shard.table()))
            .collect(Collectors.toSet());
    addTables(Sets.union(shards, removeTables(siblings)));
  }

  @Override
  public void removeShards(Set<ShardId> shards) {
    addTables(Sets.difference(removeTables(shards), shards));
  }

  @Override
  public void setSourceSchemas(Map<ShardId, SourceSchema> schemas) {
    if (!schemas.equals(sourceSchemas)) {
      sourceSchemas = Map.copyOf(schemas);
      idleTables.wakeAll();
      tables.forEach(table -> table.setSourceSchemas(schemas));
    }
  }

  @Override
  public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
    return Polling.pollCopy(batch, maxWait, ServerSession.POLL_INTERVAL, () -> readChanges(batch));
  }

  private Visibility readChanges(CopyBatch batch) throws IOException {
    try {
      if (!tryReadTables(batch)) {
        readTables(batch);
      }
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
    IOException firstFailure =
        tables.size() == 1 && !tables.getFirst().getLocation().isListed()
            ? tables.getFirst().getFailure()
            : null;
    if (firstFailure != null) {
      throw firstFailure;
    }
    for (CopyTable table : idleTables.getActiveTables()) {
      table.reportFailure(batch);
    }
    return visibility.getVisibility();
  }

  @Override
  public Map<ShardId, List<FieldStorage>> describeFields() {
    Map<ShardId, List<FieldStorage>> fields = new HashMap<>();
    for (CopyTable table : tables) {
      if (!table.getFields().isEmpty()) {
        table.listShards().forEach(shard -> fields.put(shard, table.getFields()));
      }
    }
    return fields;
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
  public Scrub.Step scrubStorage(long maxByteCount) throws IOException {
    return scrub.scrubStorage(maxByteCount);
  }

  @Override
  public Scrub.Step scrubStorage(long maxByteCount, double bytesPerSecond) throws IOException {
    return scrub.scrubStorage(maxByteCount, bytesPerSecond);
  }

  @Override
  public double getPreferredBytesPerSecond() {
    return CopyScrub.PREFERRED_BYTES_PER_SECOND;
  }

  @Override
  public String getScrubProgress() {
    return integrity.getProgress();
  }

  @Override
  public void restoreScrubProgress(String progress) {
    integrity.restoreProgress(progress);
  }

  @Override
  public Duration estimateRescanDuration(long recordCount) {
    return Duration.ZERO;
  }

  @Override
  public void listKeys(ShardId shard, Consumer<byte[]> consumer) throws IOException {
    getTable(shard).listKeys(shard.number(), consumer);
  }

  @Override
  public List<RowFields> readRecord(ShardId shard, byte[] key) throws IOException {
    return getTable(shard).readRecord(shard.number(), key);
  }

  @Override
  public void close() {
    idleTables.wakeAll();
    tables.forEach(CopyTable::stopFollowing);
    visibility.discardSamples();
    scrub.closeConnections();
    if (session != null) {
      session.close();
      session = null;
    }
  }

  /** Returns false if some table needs a new snapshot. */
  private boolean tryReadTables(CopyBatch batch) throws SQLException, IOException {
    try {
      readTables(batch);
      return idleTables.getActiveTables().stream()
          .noneMatch(table -> table.getFailure() instanceof SnapshotRequiredException);
    } catch (SnapshotRequiredException | SlotLostException e) {
      LOGGER.info("Reading the copy again, because {}", e.getMessage());
      close();
      return false;
    }
  }

  private void readTables(CopyBatch batch) throws SQLException, IOException {
    idleTables.beginRead(batch, this::isDamaged);
    for (CopyTable table : idleTables.getActiveTables()) {
      table.beginRead();
    }
    ServerSession open = session;
    if (open != null
        && open.shouldReviewPublication(
            () -> tables.stream().map(CopyTable::getLocation).toList())) {
      String publication = open.getRouter().getPublication();
      if (!open.findBestPublication(publication).equals(publication)) {
        throw new SnapshotRequiredException("another publication has more of its tables");
      }
    }
    if (session == null && !hasEveryTableFailed()) {
      openSession();
    }
    if (!hasEveryTableFailed()) {
      readServer(requireNonNull(session), batch);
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
    subscriptions = new SubscriptionCatalog(server.getConnection());
    watermarkSource.checkRole(server.readStatus());
    for (CopyTable table : tables) {
      table.joinSession(server);
      table.runStep(table::checkTable);
    }
    if (!hasEveryTableFailed()) {
      server.createSlot(null);
    }
  }

  private void readServer(ServerSession server, CopyBatch batch) throws SQLException, IOException {
    OptionalLong deadlineNanos =
        tables.stream().anyMatch(CopyTable::isFollowing)
            ? OptionalLong.of(System.nanoTime() + SCAN_SLICE.toNanos())
            : OptionalLong.empty();
    for (CopyTable table : idleTables.getActiveTables()) {
      if (table.isFollowing() || table.getFailure() != null) {
        continue;
      }
      if (deadlineNanos.stream().anyMatch(nanos -> System.nanoTime() - nanos >= 0)) {
        table.deferScan();
      } else {
        table.runStep(() -> table.scanTable(batch, deadlineNanos));
        server.sendHeartbeat();
      }
    }
    runSteps(table -> table.finishSnapshot(READ_TIMEOUT, batch));
    if (hasEveryTableFailed()) {
      return;
    }
    ServerStatus status = readToHead(server, batch);
    while (!continueVerifications(batch) && !deferVerifications()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      Database.checkInterrupt();
      status = readToHead(server, batch);
    }
    ServerStatus lastStatus = status;
    runSteps(table -> table.reportWatermark(lastStatus, batch));
    runSteps(table -> table.reportDamage(integrity.findDamage(table.getLocation().name()), batch));
    idleTables.finishRead(batch, this::isDamaged);
  }

  private boolean isDamaged(CopyTable table) {
    return integrity.findDamage(table.getLocation().name()).isPresent();
  }

  private ServerStatus readToHead(ServerSession server, CopyBatch batch)
      throws SQLException, IOException {
    SubscriptionCatalog catalog = requireNonNull(subscriptions);
    catalog.beginRead();
    do {
      runSteps(table -> table.readProgress(catalog));
    } while (idleTables.checkSubscriptions(catalog));
    long statusNanos = System.nanoTime();
    ServerStatus status = server.checkSlot();
    watermarkSource.checkRole(status);
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    if (!server.getRouter().readToHead(status, deadlineNanos, () -> applyMessages(batch))) {
      throw new IOException("the change feed did not reach the head within " + READ_TIMEOUT);
    }
    idleTables.checkCatalog(server.getCatalogWatch());
    runSteps(table -> table.finishChanges(status, batch));
    visibility.recordRead(statusNanos, status, server.getRouter().getPosition());
    Map<String, String> versions =
        server
            .getCatalogWatch()
            .readVersions(
                idleTables.getActiveTables().stream()
                    .filter(CopyTable::isFollowing)
                    .map(table -> table.getLocation().name())
                    .toList());
    runSteps(table -> table.checkSchema(versions.get(table.getLocation().name()), batch));
    return status;
  }

  private boolean applyMessages(CopyBatch batch) throws IOException {
    idleTables.wakeWrittenTables();
    boolean areAllEmpty = true;
    for (CopyTable table : idleTables.getActiveTables()) {
      areAllEmpty &= table.applyMessages(batch);
    }
    return areAllEmpty;
  }

  /** Returns false if one needs more time or more of the feed. */
  private boolean continueVerifications(CopyBatch batch) throws IOException {
    long nowNanos = System.nanoTime();
    long deadlineNanos = nowNanos + VERIFICATION_SLICE.toNanos();
    runSteps(
        table ->
            table.continueVerification(Duration.ofNanos(deadlineNanos - System.nanoTime()), batch));
    verificationStartNanos =
        idleTables.getActiveTables().stream().anyMatch(CopyTable::needsVerification)
            ? OptionalLong.of(verificationStartNanos.orElse(nowNanos))
            : OptionalLong.empty();
    return verificationStartNanos.isEmpty();
  }

  /** Returns false if the read must wait for them. The next read continues those that it leaves. */
  private boolean deferVerifications() {
    if (System.nanoTime() - verificationStartNanos.orElseThrow() < VERIFICATION_TIMEOUT.toNanos()
        || tables.stream().noneMatch(table -> table.isFollowing() && !table.needsVerification())) {
      return false;
    }
    idleTables.getActiveTables().stream()
        .filter(CopyTable::needsVerification)
        .forEach(CopyTable::deferScan);
    return true;
  }

  private void runSteps(TableStep step) throws IOException {
    for (CopyTable table : idleTables.getActiveTables()) {
      table.runStep(() -> step.run(table));
    }
  }

  private Connection openScrubConnection() throws SQLException {
    ServerSession current = session;
    if (current == null) {
      throw new SQLException("the copy has no session");
    }
    return current.getDatabase().openConnection();
  }

  private boolean hasEveryTableFailed() {
    return tables.stream().allMatch(table -> table.getFailure() != null);
  }

  private CopyTable getTable(ShardId shard) throws IOException {
    CopyTable table = tablesByShard.get(shard);
    if (table == null) {
      throw new IOException("the copy does not hold shard " + shard);
    }
    return table;
  }

  private void addTables(Set<ShardId> shards) {
    List<CopyTable> added = tableFactory.apply(shards);
    tables.addAll(added);
    idleTables.setTables(tables);
    sourceSchemas = Map.of();
    for (CopyTable table : added) {
      table.listShards().forEach(shard -> tablesByShard.put(shard, table));
      Optional.ofNullable(session).ifPresent(table::joinSession);
    }
  }

  /** Returns all shards of the tables that held one of {@code shards}. */
  private Set<ShardId> removeTables(Set<ShardId> shards) {
    Set<CopyTable> removed =
        shards.stream()
            .map(tablesByShard::get)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    removed.forEach(CopyTable::stopFollowing);
    tables.removeAll(removed);
    Set<ShardId> removedShards =
        removed.stream().flatMap(table -> table.listShards().stream()).collect(Collectors.toSet());
    tablesByShard.keySet().removeAll(removedShards);
    return removedShards;
  }
}
