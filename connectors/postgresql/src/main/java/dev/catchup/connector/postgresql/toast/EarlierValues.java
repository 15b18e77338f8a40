package dev.catchup.connector.postgresql.toast;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.RowLookup;
import dev.catchup.connector.postgresql.table.StoredRow;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the TOAST values readable that were replaced since the previous read of the feed. Such a
 * value was either written since then, and is cached, or is visible in a transaction that began
 * before that read. Two connections take turns, so no transaction is open for more than two reads.
 */
public final class EarlierValues implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlierValues.class);
  private static final long MAX_CACHED_BYTE_COUNT = 32 << 20;

  /** An open transaction delays pruning, so a table without TOAST values gets none. */
  private static final long ACTIVITY_NANOS = TimeUnit.HOURS.toNanos(1);

  /** The timeout ends the transaction of an agent that is paused. */
  private static final String BEGIN_SNAPSHOT =
      """
      BEGIN ISOLATION LEVEL REPEATABLE READ;
      SET LOCAL idle_in_transaction_session_timeout = '10s'; SELECT
      """;

  private final Cache<Long, byte[]> valuesByHash =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .weigher((Long _, byte[] value) -> value.length)
          .build();
  private final Database database;
  private @Nullable Connection previousSnapshot;
  private @Nullable Connection currentSnapshot;
  private @Nullable Connection idleConnection;
  private long activeUntilNanos = System.nanoTime();

  public EarlierValues(Database database) {
    this.database = database;
  }

  /** Precedes the read of the head through which the feed is read next. */
  public void beginRead() {
    if (!isActive()) {
      close();
      return;
    }
    endRead();
    previousSnapshot = currentSnapshot;
    currentSnapshot = idleConnection;
    idleConnection = null;
    try {
      if (currentSnapshot == null) {
        currentSnapshot = database.openConnection();
      }
      Database.executeStatement(currentSnapshot, BEGIN_SNAPSHOT);
    } catch (SQLException e) {
      handleFailure(e);
    }
  }

  /** Ends the older transaction, and so releases the lock that a lookup took. */
  public void endRead() {
    try {
      if (previousSnapshot != null) {
        Database.executeStatement(previousSnapshot, "ROLLBACK");
        idleConnection = previousSnapshot;
        previousSnapshot = null;
      }
    } catch (SQLException e) {
      handleFailure(e);
    }
  }

  @Override
  public void close() {
    Stream.of(previousSnapshot, currentSnapshot, idleConnection)
        .filter(Objects::nonNull)
        .forEach(Database::abortConnection);
    previousSnapshot = null;
    currentSnapshot = null;
    idleConnection = null;
  }

  void activate() {
    activeUntilNanos = System.nanoTime() + ACTIVITY_NANOS;
  }

  void cacheValue(byte[] value) {
    if (isActive()) {
      valuesByHash.put(Row.hashBytes(value), value);
    }
  }

  /** Returns the value with {@code hash} that column {@code index} of the row had, or null. */
  byte @Nullable [] findValue(Row row, int index, long hash) {
    byte[] cachedValue = valuesByHash.getIfPresent(hash);
    if (cachedValue != null || previousSnapshot == null) {
      return cachedValue;
    }
    try {
      for (StoredRow stored :
          RowLookup.readRows(previousSnapshot, row.getSchema(), List.of(row.listKeyValues()))) {
        byte[] value = stored.row().getValue(index);
        if (value != null && Row.hashBytes(value) == hash) {
          return value;
        }
      }
    } catch (SQLException e) {
      handleFailure(e);
    }
    return null;
  }

  private boolean isActive() {
    return System.nanoTime() - activeUntilNanos < 0;
  }

  /** The feed continues without the transactions, at the cost of some undecodable versions. */
  private void handleFailure(SQLException exception) {
    LOGGER.debug("Cannot keep earlier TOAST values readable", exception);
    close();
  }
}
