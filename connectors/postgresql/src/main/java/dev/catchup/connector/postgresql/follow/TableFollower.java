package dev.catchup.connector.postgresql.follow;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.feed.ChangeApplier;
import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.feed.PgOutputDecoder;
import dev.catchup.connector.postgresql.feed.RowCounts;
import dev.catchup.connector.postgresql.feed.RowIndex;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.scan.RowCursor;
import dev.catchup.connector.postgresql.scan.RowScanner;
import dev.catchup.connector.postgresql.scan.SnapshotScanner;
import dev.catchup.connector.postgresql.scan.TableScrubber;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.stream.TableChannel;
import dev.catchup.connector.postgresql.table.CatalogVersions;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.Relations;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.postgresql.toast.OmittedValues;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SourceSchema.Equality;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.verify.KeySubset;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a snapshot of a table, or continues after another follower, and then delivers its
 * changes. After a {@link SnapshotRequiredException} it must be closed. Confined to one thread,
 * except for {@link #scrubTable}.
 *
 * <p>DDL can change rows without the feed. A change of columns goes to the listener. A change of
 * files (a rewrite, an attached, detached or truncated partition) or of {@link CatalogFacts}
 * requires a verification: a scrub pass before the rows count as the table again. Only a pass that
 * fails requires a snapshot.
 */
public final class TableFollower implements ChangeFeed.SchemaTracker, AutoCloseable {
  private static final long VERIFICATION_STEP_BYTE_COUNT = 8 << 20;

  private static final String SIZE_QUERY =
      "SELECT bool_or(pg_relation_size(oid) > 0) FROM unnest(?::oid[]) oid";

  private final TableSession session;
  private final RowIndex index;
  private final OmittedValues omittedValues;
  private final ChangeApplier applier;
  private final TableScrubber scrubber;
  private final UnloggedChanges unloggedChanges;
  private final long startNanos = System.nanoTime();
  private final long snapshotTimeMillis;
  private TableSchema schema;

  /** That of {@code schema}, which each head needs. */
  private SchemaSignature schemaSignature;

  private @Nullable String catalogVersion;
  private @Nullable ChangeFeed feed;
  private @Nullable SnapshotMerger merger;

  /** Whether the pending verification follows a snapshot, and so looks for repeated keys. */
  private boolean isCheckingKeys;

  /** Whether its cause is a rewrite that should have left the rows as they were. */
  private boolean isVerificationRoutine;

  private volatile long deliveredPosition;

  /** Below it, the feed may have rows in a text form that DDL has changed since. */
  private long formerTextPosition = Positions.NONE;

  TableFollower(
      TableSession session,
      TableSchema schema,
      ChangeApplier.Progress progress,
      boolean isResumed) {
    this.session = session;
    this.schema = schema;
    snapshotTimeMillis = isResumed ? 0 : System.currentTimeMillis();
    schemaSignature = SchemaSignature.createSignature(schema);
    index = schema.isMultiset() ? new RowCounts() : new RowIndex();
    deliveredPosition = progress.position();
    ServerSession server = session.getServer();
    KeySubset subset = session.getTable().subset();
    omittedValues = new OmittedValues(server.getConnection(), server.getEarlierValues());
    applier = new ChangeApplier(index, omittedValues, progress, isResumed, subset);
    scrubber =
        new TableScrubber(
            RowScanner.createStepScanner(server.getScanConnections(), subset), schema, index);
    unloggedChanges = new UnloggedChanges(session, schema);
  }

  /**
   * Continues after {@code position}, above which {@code channel} has every commit.
   *
   * @param isLatestState false if {@code state} comes from a checkpoint or another agent
   */
  public static TableFollower resumeFeed(
      TableSession session,
      TableChannel channel,
      TableSchema schema,
      long position,
      FollowerState state,
      boolean isLatestState)
      throws SQLException, IOException {
    TableFollower follower =
        new TableFollower(
            session, schema, new ChangeApplier.Progress(position, state.rowCount()), true);
    follower.index.forgetRows();
    follower.unloggedChanges.restoreState(state);
    follower.unloggedChanges.recordColumns(state, schema);
    follower.unloggedChanges.recordRemovedFiles(state, schema);
    follower.scrubber.restartPass(
        schema,
        state.fileSignature() != FollowerState.computeFileSignature(schema.relations())
            || schema.keyConstraint() == TableSchema.KeyConstraint.NONE
            || state.mayHideRestore(
                session.getServer().getSettings().databaseId(),
                channel.getStartPosition(),
                isLatestState));
    follower.startFeed(channel, state.schema(), Positions.NONE);
    follower.getFeed().expectLastCommit(state.lastCommit());
    return follower;
  }

  @Override
  public TableSchema getSchema() {
    return schema;
  }

  public ChangeFeed getFeed() {
    return requireNonNull(feed);
  }

  public boolean hasFinishedSnapshot() {
    return merger == null;
  }

  /** Returns the position through which every transaction is delivered, also after a failure. */
  public long getResumePosition() {
    return applier.getProgress().position();
  }

  /** Returns the state at {@link #getResumePosition}. */
  public FollowerState createState() {
    return new FollowerState(
        schemaSignature,
        applier.getProgress().rowCount(),
        scrubber.needsVerification()
            ? FollowerState.NO_FILES
            : FollowerState.computeFileSignature(schema.relations()),
        schema.relations().listFileNodes(),
        unloggedChanges.getAttachmentIds(),
        schema.publicationVersions(),
        getChangePositions(),
        getFeed().getLastCommit(),
        session.getServer().getSettings().databaseId(),
        unloggedChanges.getCatalogFacts());
  }

  public Map<String, Long> getChangePositions() {
    return unloggedChanges.getPositions();
  }

  @Override
  public void recordPartialTruncation() throws SQLException {
    unloggedChanges.recordRows();
  }

  /** Reads the head, and checks the slot and the result of the scrub. */
  public ServerStatus readStatus() throws SQLException, IOException {
    ServerStatus status = session.getServer().checkSlot();
    checkDamage();
    return status;
  }

  /** Delivers the changes that overlapped the scan, if any remain; returns false on timeout. */
  public boolean finishSnapshot(Duration timeout, RowListener listener)
      throws SQLException, IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (merger != null) {
      if (merger.mergeChanges(readStatus(), timeout, listener)) {
        refreshSchema(listener);
        merger = null;
        applier.finishSnapshot();
        listener.finishSnapshot(getFeed().getPosition());
      } else if (System.nanoTime() - deadlineNanos >= 0) {
        break;
      }
    }
    return merger == null;
  }

  /**
   * Follows a read of the feed. DDL sends no message, so the catalog is read after the position
   * that it must describe.
   *
   * @param version from {@link CatalogVersions}, read after the feed; null if it is unknown
   */
  public void finishRead(@Nullable String version, RowListener listener)
      throws SQLException, IOException {
    if (version == null || !version.equals(catalogVersion)) {
      catalogVersion = null;
      refreshSchema(listener);
      if (unloggedChanges.updateCatalogFacts(schema)) {
        requireVerification();
      }
      catalogVersion = version;
    }
    unloggedChanges.checkAttachments(schema, listener);
    if (formerTextPosition != Positions.NONE && getFeed().getPosition() >= formerTextPosition) {
      formerTextPosition = Positions.NONE;
      index.forgetRows();
      scrubber.restartPass(schema, false);
    }
    deliveredPosition = getFeed().getPosition();
  }

  /** Returns whether a read without a message, DDL or scrub step would only move the position. */
  public boolean isSteady() {
    return merger == null
        && catalogVersion != null
        && formerTextPosition == Positions.NONE
        && !scrubber.needsVerification()
        && !omittedValues.hasUnprovenRows();
  }

  /** Requires a scrub pass, after a time in which the feed may not have carried the table. */
  public void requireVerification() {
    isVerificationRoutine = false;
    scrubber.restartPass(schema, true);
  }

  /** Continues a pending verification; returns false if it needs more time or more of the feed. */
  public boolean finishVerification(Duration timeout, RowListener listener) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean hasRead = true;
    while (scrubber.needsVerification() && hasRead && System.nanoTime() - deadlineNanos < 0) {
      hasRead =
          runVerificationStep(
                      VERIFICATION_STEP_BYTE_COUNT, RowCursor.BULK_FETCH_BYTE_COUNT, listener)
                  .readByteCount()
              > 0;
    }
    return !scrubber.needsVerification();
  }

  public boolean needsVerification() {
    return scrubber.needsVerification();
  }

  /**
   * Returns whether the rows may judge a copy during the pending verification. The agent looks up
   * the rows of a gap first, which it cannot do without a key.
   */
  public boolean isVerificationRoutine() {
    return isVerificationRoutine && !schema.isMultiset();
  }

  /** Like {@link #scrubTable}, but throws at once for damage. */
  public Scrub.Step runVerificationStep(long maxByteCount, int fetchByteCount, RowListener listener)
      throws IOException {
    Scrub.Step step = scrubTable(maxByteCount, fetchByteCount, listener);
    checkDamage();
    isCheckingKeys &= scrubber.needsVerification();
    return step;
  }

  /** Returns whether a step of a scrub would wait for a lock. */
  public boolean isTableLocked() throws IOException {
    try {
      return session.getServer().getLockWatch().isAnyLocked(schema.relations().oids());
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  public TableLocation getLocation() {
    return session.getTable();
  }

  /** Returns 0 for a resumed follower until its first scrub. */
  public long getTableByteCount() {
    return scrubber.getTableByteCount();
  }

  /** Returns when the last complete read of the table began; 0 if this follower has had none. */
  public long getVerifiedTimeMillis() {
    return Math.max(snapshotTimeMillis, scrubber.getVerifiedTimeMillis());
  }

  public double getScrubFraction() {
    return scrubber.getReadFraction();
  }

  /**
   * Damage that this finds makes the next {@link #readStatus} require a snapshot. May be called on
   * another thread only if the follower took a snapshot and {@code listener} refuses other columns.
   */
  public Scrub.Step scrubTable(long maxByteCount, int fetchByteCount, RowListener listener)
      throws IOException {
    return scrubber.scrubTable(
        maxByteCount,
        fetchByteCount,
        new TableScrubber.FeedState(
            deliveredPosition, applier.getRowCount(), rows -> applier.adoptRows(rows, listener)));
  }

  @Override
  public void refreshSchema(RowListener listener) throws SQLException, IOException {
    TableSchema newSchema = session.readSchema(schema.publication());
    if (newSchema.equals(schema)) {
      return;
    }
    FollowerState state = createState();
    SchemaSignature signature = state.schema();
    SchemaSignature.Difference difference = signature.compareColumns(newSchema);
    if (!state.hasSameFeed(newSchema) || (merger != null && !difference.isEmpty())) {
      throw new SnapshotRequiredException("its definition changed");
    }
    boolean needsVerification = mayHaveOtherRows(newSchema.relations());
    unloggedChanges.recordColumns(state, newSchema);
    unloggedChanges.recordRemovedFiles(state, newSchema);
    // A new scale or length may change the index's hashes. The verification then asks the listener,
    // which compares only the columns that it reads.
    boolean isRetyped = merger == null && needsVerification && hasRetypedColumn(newSchema);
    if (!difference.isEmpty()
        || isRetyped
        || !listEqualities(newSchema).equals(listEqualities(schema))
        || !newSchema.initialValues().equals(schema.initialValues())
        || !newSchema.expressions().equals(schema.expressions())) {
      listener.changeColumns(newSchema, difference);
    }
    if (!difference.changedNames().isEmpty() || isRetyped) {
      index.forgetRows();
      formerTextPosition = session.readStatus().insertPosition();
    }
    if (needsVerification) {
      isVerificationRoutine =
          (isVerificationRoutine || !scrubber.needsVerification())
              && unloggedChanges.isPlainRewrite(state, schema, newSchema);
    }
    getFeed().recordRenames(signature, newSchema);
    if (!newSchema.relations().oids().containsAll(schema.relations().oids())) {
      getFeed().forgetLastCommit();
    }
    schema = newSchema;
    schemaSignature = SchemaSignature.createSignature(newSchema);
    scrubber.restartPass(newSchema, needsVerification);
  }

  @Override
  public void close() {
    getFeed().close();
    scrubber.close();
  }

  SnapshotScanner createScanner() throws SQLException {
    unloggedChanges.updateCatalogFacts(schema);
    return new SnapshotScanner(session, schema, applier);
  }

  /** Follows the first step of the scan. The feed may be applied between the other steps. */
  void beginMerge(TableChannel channel, SnapshotScanner scanner) {
    startFeed(channel, schemaSignature, scanner.getPosition());
    scanner.findVisibility().ifPresent(getFeed()::omitTransactions);
    scrubber.setTableByteCount(scanner.getTableByteCount());
    merger = new SnapshotMerger(getFeed(), omittedValues);
    isCheckingKeys = schema.keyConstraint() == TableSchema.KeyConstraint.NONE;
    scrubber.restartPass(schema, isCheckingKeys);
  }

  private void startFeed(TableChannel channel, SchemaSignature signature, long minCommitPosition) {
    PgOutputDecoder decoder = new PgOutputDecoder(signature.maxColumnNumber());
    feed = new ChangeFeed(channel, this, decoder, applier, minCommitPosition);
    feed.recordRenames(signature, schema);
  }

  private static List<Equality> listEqualities(TableSchema described) {
    return described.columns().stream().map(Column::describeEquality).toList();
  }

  private boolean hasRetypedColumn(TableSchema newSchema) {
    Map<Integer, String> typesByNumber =
        schema.columns().stream().collect(Collectors.toMap(Column::number, Column::type));
    return newSchema.columns().stream()
        .filter(column -> typesByNumber.containsKey(column.number()))
        .anyMatch(column -> !column.type().equals(typesByNumber.get(column.number())));
  }

  /** Returns false if the only new files, if any, are those of empty partitions. */
  private boolean mayHaveOtherRows(Relations newRelations) throws SQLException {
    Set<Long> oldFileNodes = schema.relations().listFileNodes();
    if (!newRelations.listFileNodes().containsAll(oldFileNodes)) {
      return true;
    }
    Object[] newOids =
        newRelations.leaves().stream()
            .filter(leaf -> !oldFileNodes.contains(leaf.fileNode()))
            .map(Relations.Leaf::oid)
            .toArray();
    try (PreparedStatement statement = session.getConnection().prepareStatement(SIZE_QUERY)) {
      statement.setArray(1, session.getConnection().createArrayOf("int8", newOids));
      ResultSet result = statement.executeQuery();
      return result.next() && result.getBoolean(1);
    }
  }

  /** Returns whether the scrub has found other rows than the feed explains. */
  public boolean hasDamage() {
    return scrubber.getDamage() != null;
  }

  /** Throws if the scrub has found damage. */
  public void checkDamage() throws IOException {
    String damage = scrubber.getDamage();
    if (damage != null && isCheckingKeys) {
      throw delayNextSnapshot(
          new ConfigurationMismatchException(
              ("%s has several rows with the same key %s, which no constraint of the whole table"
                      + " forbids; remove them, or audit each partition or child table by itself")
                  .formatted(schema.name(), schema.listKeyNames())));
    }
    if (damage != null) {
      throw new SnapshotRequiredException(damage);
    }
  }

  IOException delayNextSnapshot(IOException cause) {
    return session.getTable().backoff().recordFailure(startNanos, cause);
  }
}
