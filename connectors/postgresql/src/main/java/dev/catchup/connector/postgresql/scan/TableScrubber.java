package dev.catchup.connector.postgresql.scan;

import dev.catchup.connector.postgresql.feed.RowIndex;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Re-reads a table, to find changes that its feed never carried. Thread-safe. */
public final class TableScrubber implements AutoCloseable {
  /**
   * The feed's state at one step.
   *
   * @param rowCount the number of rows that the feed has left, which an incomplete index lacks
   * @param adopter gets the rows whose keys an incomplete index lacks
   */
  public record FeedState(long position, long rowCount, Consumer<List<StoredRow>> adopter) {}

  private static final int HASH_BATCH_LENGTH = 1024;
  private static final int MAX_UNKNOWN_BYTE_COUNT = 1 << 20;
  private static final String DATA_CORRUPTION_CLASS = "XX";

  private final RowIndex index;
  private final RowScanner scanner;
  private final long[] hashes = new long[HASH_BATCH_LENGTH];
  private final List<StoredRow> unknownRows = new ArrayList<>();
  private long unknownByteCount;
  private TableSchema schema;
  private int hashCount;
  private boolean isInPass;
  private long passByteCount;
  private long passTimeMillis;
  private volatile long verifiedTimeMillis;

  /** The feed has every change that the pass has seen, once it reaches this position. */
  private long passEndPosition = Positions.NONE;

  private volatile boolean needsVerification;
  private volatile @Nullable String damage;

  public TableScrubber(RowScanner scanner, TableSchema schema, RowIndex index) {
    this.schema = schema;
    this.index = index;
    this.scanner = scanner;
  }

  /** Returns why the delivered rows do not describe the table, or null. */
  public @Nullable String getDamage() {
    return damage;
  }

  /** Returns whether no pass has ended without damage since {@link #restartPass} required one. */
  public boolean needsVerification() {
    return needsVerification;
  }

  /** Returns when the last pass began that found no damage; 0 before the first. */
  public long getVerifiedTimeMillis() {
    return verifiedTimeMillis;
  }

  /** Returns the table's size as of the last pass. */
  public synchronized long getTableByteCount() {
    return passByteCount;
  }

  public synchronized void setTableByteCount(long byteCount) {
    passByteCount = byteCount;
  }

  /** Returns the part of the table that the current pass has read. */
  public synchronized double getReadFraction() {
    return isInPass ? scanner.getReadFraction() : 0;
  }

  public synchronized void restartPass(TableSchema newSchema, boolean isVerificationRequired) {
    schema = newSchema;
    isInPass = false;
    needsVerification |= isVerificationRequired;
  }

  /** Reads about {@code maxByteCount} bytes. */
  public synchronized Scrub.Step scrubTable(long maxByteCount, int fetchByteCount, FeedState feed)
      throws IOException {
    try {
      if (!isInPass) {
        beginPass();
      }
      long readByteCount = scanner.isFinished() ? 0 : readRows(maxByteCount, fetchByteCount, feed);
      boolean isComplete = scanner.isFinished() && finishPass(feed);
      return new Scrub.Step(readByteCount, passByteCount, isComplete);
    } catch (SnapshotRequiredException _) {
      // The follower restarts the pass when it reads the new file's name.
      return new Scrub.Step(0, passByteCount, false);
    } catch (SQLException e) {
      scanner.close();
      if (String.valueOf(e.getSQLState()).startsWith(DATA_CORRUPTION_CLASS)) {
        damage = "its scrub failed: " + e.getMessage();
      }
      throw Database.convertException(e);
    }
  }

  @Override
  public void close() {
    scanner.close();
  }

  private void beginPass() throws SQLException, IOException {
    // A row that moves beyond the blocks counted below has been written since this call.
    index.beginPass();
    passTimeMillis = System.currentTimeMillis();
    passEndPosition = Positions.NONE;
    passByteCount = scanner.listBlocks(schema);
    isInPass = true;
  }

  private long readRows(long maxByteCount, int fetchByteCount, FeedState feed)
      throws SQLException, IOException {
    try {
      return scanner.readRows(schema, maxByteCount, fetchByteCount, row -> addRow(row, feed));
    } finally {
      verifyRows(feed);
    }
  }

  /** Batches the lookups, so that their cache misses overlap. */
  private void addRow(StoredRow stored, FeedState feed) {
    long keyHash = stored.row().hashKey();
    if (!index.isComplete() && !index.containsKey(keyHash)) {
      unknownRows.add(stored);
      unknownByteCount += stored.row().countBytes();
    }
    hashes[hashCount++] = keyHash;
    hashes[hashCount++] = stored.row().computeHash();
    if (hashCount == hashes.length || unknownByteCount > MAX_UNKNOWN_BYTE_COUNT) {
      verifyRows(feed);
    }
  }

  private void verifyRows(FeedState feed) {
    if (!unknownRows.isEmpty()) {
      List<StoredRow> rows = List.copyOf(unknownRows);
      unknownRows.clear();
      unknownByteCount = 0;
      feed.adopter().accept(rows);
    }
    index.verifyRows(hashes, hashCount);
    hashCount = 0;
  }

  /** Returns false while the feed may still deliver the changes that the pass has seen. */
  private boolean finishPass(FeedState feed) throws SQLException {
    if (passEndPosition == Positions.NONE) {
      passEndPosition = ServerStatus.readStatus(scanner.getConnection(), "").insertPosition();
      scanner.releaseConnection();
    } else if (feed.position() < passEndPosition) {
      return false;
    }
    // An index that began empty lacks the rows that disappeared, which only their number shows.
    boolean isDifferent =
        index.hasUnverifiedRows() || (!index.isComplete() && index.countRows() != feed.rowCount());
    if (isDifferent && feed.position() < passEndPosition) {
      return false;
    }
    if (isDifferent) {
      damage = "it holds changes that its change feed did not carry";
    } else {
      index.markComplete();
      needsVerification = false;
      verifiedTimeMillis = passTimeMillis;
    }
    isInPass = false;
    return true;
  }
}
