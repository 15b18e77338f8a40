package dev.catchup.connector.mysql.follow;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.network.ServerException;
import dev.catchup.connector.mysql.binlog.RowsEvent;
import dev.catchup.connector.mysql.binlog.TransactionStart;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Row;
import dev.catchup.connector.mysql.table.SchemaCache;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.mysql.token.LogPoint;
import dev.catchup.connector.mysql.token.ResumeToken;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.verify.KeySubset;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known of one table. It keeps no row, only a checksum of all of them, which each logged
 * change adjusts. A scrub that finds another checksum has found a change that bypassed the binlog.
 */
public final class FollowedTable {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedTable.class);

  private enum State {
    /** The delivered rows cannot be continued. */
    INVALID,
    SNAPSHOT,
    /** The delivered rows are exact at the binlog's position, or at {@code resumePoint}. */
    EXACT
  }

  private static final String SERVER_CHANGE = "the primary has changed or restarted";
  private static final String LOST_TRANSACTION =
      "the binlog lacks a transaction that was read in part";

  /** Beyond this, each invalidation is a failure, which delays the next snapshot. */
  private static final int MAX_INVALIDATION_COUNT = 10;

  private static final long STABLE_NANOS = Duration.ofSeconds(10).toNanos();

  private final ShardId shard;
  private final TableName name;
  private final Backoff backoff = new Backoff();
  private final SchemaCache schemaCache = new SchemaCache();
  private final RepeatedChanges repeated = new RepeatedChanges();
  private State state = State.INVALID;
  private String cause = "it has not been read yet";
  private String historySuffix = "";
  private @Nullable TableSchema schema;
  private long schemaHash;
  private long checksum;
  private @Nullable TableScan scan;
  private long verifiedNanos = System.nanoTime();
  private long verifiedTimeMillis;
  private long byteCount;
  private long exactNanos = System.nanoTime();

  /** Since the rows were last exact for {@link #STABLE_NANOS}. */
  private int invalidationCount;

  private @Nullable KeySubset subset;

  private String serverRun = "";

  /** Why the next pass is urgent; null unless the binlog may not explain the table's rows. */
  private @Nullable String verificationCause;

  private boolean areRowsRejected;
  private boolean hasContradiction;

  /** The last DDL that may concern the table is at or below this position. */
  private long definitionPosition = Long.MAX_VALUE;

  private long changePosition;

  /** Set until the binlog has reached this point. The table ignores the events through it. */
  private @Nullable LogPoint resumePoint;

  public FollowedTable(ShardId shard, TableName name) {
    this.shard = shard;
    this.name = name;
  }

  /** Continues after an earlier reader. */
  public void restoreState(String savedHistorySuffix, ResumeToken token) {
    state = State.EXACT;
    historySuffix = savedHistorySuffix;
    resumePoint = token.getPoint();
    schemaHash = token.getSchemaHash();
    checksum = token.getChecksum();
    serverRun = token.getServerRun();
    verificationCause = token.getNeedsVerification() ? SERVER_CHANGE : null;
  }

  public ResumeToken.Builder saveState(LogPoint point) {
    return ResumeToken.newBuilder()
        .setPoint(point)
        .setSchemaHash(schemaHash)
        .setChecksum(checksum)
        .setServerRun(serverRun)
        .setNeedsVerification(verificationCause != null);
  }

  public ShardId getShard() {
    return shard;
  }

  public TableName getName() {
    return name;
  }

  /** Returns the empty string, or a dot and an ID of the last event that ended a history. */
  public String getHistorySuffix() {
    return historySuffix;
  }

  public Optional<TableSchema> findSchema() {
    return Optional.ofNullable(schema);
  }

  public boolean hasSecondaryIndex() {
    return schemaCache.hasSecondaryIndex();
  }

  /** Returns when the last pass began that proved the delivered rows right. */
  public long getVerifiedNanos() {
    return verifiedNanos;
  }

  /** Like {@link #getVerifiedNanos}, on the wall clock; 0 if this reader has had no pass. */
  public long getVerifiedTimeMillis() {
    return verifiedTimeMillis;
  }

  /** Changes with each logged change of the rows. */
  public long getChecksum() {
    return checksum;
  }

  /** Returns the size of the last pass. */
  public long getByteCount() {
    return byteCount;
  }

  public boolean isExact() {
    return state == State.EXACT && schema != null && resumePoint == null && !repeated.isPending();
  }

  public boolean isResumingOrExact() {
    return state == State.EXACT;
  }

  /** Returns why exact rows prove no copy correct until the next pass has matched them. */
  public Optional<String> findVerificationCause() {
    return Optional.ofNullable(verificationCause);
  }

  /** Returns whether exact rows are probably wrong, so that they prove nothing until that pass. */
  public boolean areRowsRejected() {
    return areRowsRejected;
  }

  /** Requires a pass that begins after this call; see {@link #areRowsRejected}. */
  public void rejectRows() {
    requireVerification("its rows may have changed without an event in the binlog");
    areRowsRejected = state == State.EXACT;
  }

  /** Returns whether a pass has found an unlogged change since the last call. */
  public boolean drainContradiction() {
    boolean result = hasContradiction;
    hasContradiction = false;
    return result;
  }

  /** Explains why the table is not exact. */
  public ShardProblem describeProblem() {
    return findFailure()
        .map(ShardProblem::fromException)
        .orElseGet(
            () ->
                ShardProblem.rebuilding(
                    "reading table %s, because %s; %d rows are done, and option %s limits the speed"
                        .formatted(
                            name,
                            cause,
                            scan == null ? 0 : scan.pages.getRowCount(),
                            ReadBudget.OPTION_NAME)));
  }

  /** Returns the failure of a query of this table, while it delays the next attempt. */
  public Optional<IOException> findFailure() {
    return backoff.findFailure();
  }

  /** Requires a new snapshot. */
  public void invalidateRows(String newCause) {
    if (state != State.INVALID) {
      LOG.info("Table {} needs a new snapshot, because {}", name, newCause);
      cause = newCause;
      boolean wasStable = state == State.EXACT && System.nanoTime() - exactNanos > STABLE_NANOS;
      invalidationCount = wasStable ? 1 : invalidationCount + 1;
      if (invalidationCount > MAX_INVALIDATION_COUNT) {
        String message =
            "the snapshot of table %s begins again and again, now because %s"
                .formatted(name, cause);
        backoff.recordFailure(System.nanoTime(), new IOException(message));
      }
    }
    state = State.INVALID;
    verificationCause = null;
    areRowsRejected = false;
    repeated.clear();
    definitionPosition = Long.MAX_VALUE;
    scan = null;
    schema = null;
  }

  /** Returns whether the scrub has pages left to read. */
  public boolean startScrub() {
    if (scan == null && isExact()) {
      scan = new TableScan(requireNonNull(schema), subset, changePosition);
    }
    return hasScrubPages();
  }

  /** Makes the next scrub begin with the first page. */
  public void cancelScrub() {
    if (state == State.EXACT) {
      scan = null;
    }
  }

  public boolean hasScrubPages() {
    return isExact() && scan != null && !scan.pages.isAtEnd();
  }

  /** Readers that pass the same {@code eventId} agree on the new history's ID. */
  public void endHistory(String eventId, String newCause) {
    historySuffix = "." + Long.toHexString(Row.hashText(eventId));
    resumePoint = null;
    invalidateRows(newCause);
  }

  @Nullable LogPoint getResumePoint() {
    return resumePoint;
  }

  /** The stream has ended at {@code point}. */
  void suspendAt(LogPoint point) {
    if (state == State.SNAPSHOT) {
      // Its pages may have rows that the next server lacks.
      invalidateRows("the connection was lost during a snapshot");
    }
    if (resumePoint == null && schemaHash != 0) {
      resumePoint = point;
    }
  }

  /** The stream has ended inside the last transaction that has changed this table. */
  void abortTransaction() {
    repeated.abortTransaction(state == State.EXACT);
  }

  /**
   * Equal GTIDs do not prove equal rows: a replica may have skipped a transaction, and a crash may
   * have lost commits that the binlog has.
   *
   * @param keepsHistory false for a copy, for which a snapshot costs no more than a verification
   */
  void acceptServerRun(String newRun, boolean keepsHistory) {
    if (!serverRun.isEmpty() && !serverRun.equals(newRun)) {
      if (keepsHistory) {
        requireVerification(SERVER_CHANGE);
      } else {
        invalidateRows("the server has changed or restarted");
      }
    }
    serverRun = newRun;
  }

  /** Precedes the first read. */
  void selectKeys(@Nullable KeySubset newSubset) {
    subset = newSubset;
  }

  void confirmResumePoint() {
    resumePoint = null;
  }

  /** Invalidates exact rows if the server now has other columns. */
  void verifySchema(Session session) throws IOException {
    if (state != State.EXACT) {
      return;
    }
    try {
      schema = schemaCache.refreshSchema(session, name);
      if (schema.computeHash() != schemaHash) {
        invalidateRows("its columns have changed");
      }
    } catch (ConfigurationMismatchException | ServerException e) {
      invalidateRows(String.valueOf(e.getMessage()));
    }
  }

  /** A verification is scheduled like a snapshot. */
  boolean hasSnapshotWork() {
    return (state != State.EXACT || (verificationCause != null && isExact()))
        && (scan == null || !scan.pages.isAtEnd())
        && resumePoint == null
        && findFailure().isEmpty();
  }

  /** Small tables go first, so that a large one does not delay them. */
  long countScannedBytes() {
    return scan == null ? 0 : scan.pages.getByteCount();
  }

  boolean isInSnapshot() {
    return state == State.SNAPSHOT || (verificationCause != null && scan != null);
  }

  /** Returns the position through which each transaction must be visible before the next page. */
  long getRequiredPosition() {
    return Math.max(definitionPosition, scan == null ? 0 : scan.getRequiredPosition());
  }

  /** Begins the snapshot, or else reads its next page and returns the size of that. */
  long readSnapshotPage(Session session, long position, RowSink sink) throws IOException {
    long startNanos = System.nanoTime();
    try {
      if (state == State.INVALID) {
        TableSchema newSchema = schemaCache.readSchema(session, name);
        if (subset != null) {
          subset.checkKeyNames(newSchema.listKeyNames());
        }
        schema = newSchema;
        schemaHash = newSchema.computeHash();
        scan = new TableScan(newSchema, subset, changePosition);
        state = State.SNAPSHOT;
        sink.beginSnapshot(this, newSchema, position);
        return 0;
      }
    } catch (ConfigurationMismatchException | ServerException e) {
      backoff.recordFailure(startNanos, e);
      return 0;
    }
    long nowMillis = System.currentTimeMillis();
    return readPage(
        session, row -> sink.putRow(this, position, row.key(), row.document(), nowMillis));
  }

  /** Records a failure if a page would wait for a lock, which takes at least a second. */
  void probeLock(Session session) throws IOException {
    long startNanos = System.nanoTime();
    try {
      session.queryRows(
          "SELECT /*+ MAX_EXECUTION_TIME(100) */ 1 FROM %s LIMIT 0".formatted(name.formatSql()));
    } catch (ServerException e) {
      String message = "table %s is locked or unreadable: %s".formatted(name, e.getMessage());
      backoff.recordFailure(startNanos, new IOException(message, e));
    }
  }

  long readPage(Session session, Consumer<Row> consumer) throws IOException {
    long startNanos = System.nanoTime();
    TableScan current = requireNonNull(scan);
    if (current.pages.getRowCount() == 0) {
      boolean wasExact = state == State.EXACT;
      // A scrub also finds DDL that the binlog omits.
      verifySchema(session);
      if (state == State.INVALID) {
        hasContradiction |= wasExact;
        return 0;
      }
    }
    try {
      return current.readPage(session, consumer);
    } catch (ServerException e) {
      backoff.recordFailure(startNanos, e);
      // These states mean an unknown table or column, as after DDL that the binlog omits.
      if (e.getSqlState().startsWith("42S")) {
        invalidateRows(String.valueOf(e.getMessage()));
      }
    } catch (RuntimeException e) {
      String message =
          "a row of table %s cannot be read: %s".formatted(name, e.getClass().getName());
      invalidateRows(message);
      backoff.recordFailure(startNanos, new IOException(message, e));
    }
    return 0;
  }

  /** The binlog has been read to an end that was requested after the last page. */
  void completeScan(long position, RowSink sink) {
    definitionPosition = Math.min(definitionPosition, position);
    if (repeated.isPending()) {
      invalidateRows(LOST_TRANSACTION);
    }
    TableScan completed = scan;
    if (completed == null || !completed.pages.isAtEnd()) {
      return;
    }
    scan = null;
    byteCount = completed.pages.getByteCount();
    verifiedNanos = completed.startNanos;
    verifiedTimeMillis = completed.startTimeMillis;
    if (state == State.SNAPSHOT) {
      state = State.EXACT;
      exactNanos = System.nanoTime();
      checksum = completed.computeChecksum();
      sink.endSnapshot(this, position);
    } else if (checksum != completed.computeChecksum()) {
      invalidateRows("its rows have changed without an event in the binlog");
      hasContradiction = true;
    }
    verificationCause = null;
    areRowsRejected = false;
  }

  /** Returns the number of rows in {@code event}, or else an upper bound. */
  int applyRows(
      RowsEvent event, TransactionStart start, long position, long commitTimeMillis, RowSink sink) {
    changePosition = position;
    if (repeated.awaitsOtherTransaction(start, position)) {
      invalidateRows(LOST_TRANSACTION);
    }
    if (schema == null) {
      return event.getMaxRowCount();
    }
    List<RowsEvent.Change> changes;
    try {
      changes = event.decodeChanges(schema);
    } catch (IOException e) {
      invalidateRows(String.valueOf(e.getMessage()));
      return event.getMaxRowCount();
    }
    for (RowsEvent.Change change : repeated.selectNewChanges(changes, start, position)) {
      Row before = selectRow(change.before());
      Row after = selectRow(change.after());
      checksum +=
          (after == null ? 0 : after.hashDocument()) - (before == null ? 0 : before.hashDocument());
      if (before != null && (after == null || !Arrays.equals(before.key(), after.key()))) {
        if (scan != null) {
          scan.deleteRow(before, position);
        }
        if (after != null) {
          sink.beginKeyUpdate(this);
        }
        sink.putRow(this, position, before.key(), null, commitTimeMillis);
      }
      if (after != null) {
        if (scan != null) {
          scan.putRow(after);
        }
        sink.putRow(this, position, after.key(), after.document(), commitTimeMillis);
      }
    }
    return changes.size();
  }

  private void requireVerification(String newCause) {
    if (state == State.SNAPSHOT) {
      invalidateRows(newCause);
    } else if (state == State.EXACT) {
      LOG.info("Table {} needs a verification, because {}", name, newCause);
      cause = newCause;
      verificationCause = newCause;
      scan = null;
    }
  }

  private @Nullable Row selectRow(@Nullable Row row) {
    return row == null || subset == null || subset.containsKey(row.key()) ? row : null;
  }
}
