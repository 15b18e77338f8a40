package dev.catchup.connector.postgresql.integrity;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.support.file.IndexRotation;
import dev.catchup.spi.ScrubCoverage;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks what a scan of a copy's rows does not read: the checksums in its files, and its indexes,
 * as far as the role's privileges allow. See journal/postgresql-integrity-checks.md. Confined to
 * the scrub's thread, except for {@link #findDamage}, {@link #getProgress} and {@link #close}.
 */
public final class IntegrityScrub implements AutoCloseable {
  private final LazyConnection connection;
  private final Set<StoredRelation.FileId> damagedIndexes = new HashSet<>();
  private final Map<String, String> damageByTable = new ConcurrentHashMap<>();
  private final Map<String, Long> byteCountsByTable = new HashMap<>();
  private final Deque<String> remainingTables = new ArrayDeque<>();
  private final List<StoredRelation> unsupportedIndexes = new ArrayList<>();
  private final IndexRotation<IndexLookups.Index> rotation = new IndexRotation<>();
  private CheckFunctions functions = CheckFunctions.NONE;

  /** The checks of the first remaining table; null until they are listed. */
  private @Nullable List<RelationCheck> checks;

  /** {@code opener} connects to the host whose rows are followed. */
  public IntegrityScrub(LazyConnection.Opener opener) {
    connection = new LazyConnection(opener);
  }

  /** Returns the damage of a table, and the remedy, until a pass has ended without it. */
  public Optional<String> findDamage(String tableName) {
    return Optional.ofNullable(damageByTable.get(tableName))
        .or(() -> rotation.findDamage(tableName));
  }

  /** See {@link dev.catchup.spi.copy.ResumableScrub}. */
  public String getProgress() {
    return rotation.getProgress();
  }

  public void restoreProgress(String progress) {
    rotation.restoreProgress(progress);
  }

  /** Returns what the last pass has covered. */
  public ScrubCoverage getCoverage() {
    return functions.describeCoverage(unsupportedIndexes, rotation.describeUncheckedIndexes());
  }

  public long getPassByteCount() {
    return byteCountsByTable.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the table that the next step checks; empty once the pass has ended. */
  public Optional<String> findCurrentTable() {
    return Optional.ofNullable(remainingTables.peekFirst());
  }

  public void beginPass(List<String> tableNames) throws IOException {
    try {
      functions = CheckFunctions.readFunctions(connection.getConnection());
      boolean skipsBtrees = functions.indexFunction() != null && !rotation.hasDamage();
      rotation.runPass(new IndexLookups(connection.getConnection(), tableNames, skipsBtrees));
    } catch (SQLException e) {
      close();
      throw Database.convertException(e);
    } catch (IOException e) {
      close();
      throw e;
    }
    unsupportedIndexes.clear();
    if (functions.permitsPageCheck() || functions.indexFunction() != null) {
      remainingTables.addAll(tableNames);
    } else {
      damageByTable.clear();
      byteCountsByTable.clear();
      close();
    }
  }

  /** Returns the bytes read. After a failure, the next step repeats this one. */
  public long runStep(long maxByteCount) throws IOException {
    String tableName = remainingTables.getFirst();
    try {
      if (checks == null) {
        checks = listChecks(tableName);
        byteCountsByTable.put(
            tableName, checks.stream().mapToLong(RelationCheck::countBytes).sum());
      }
      Optional<RelationCheck> next =
          checks.stream().filter(check -> !check.isFinished()).findFirst();
      long byteCount =
          next.isEmpty() ? 0 : next.get().runStep(connection.getConnection(), maxByteCount);
      Optional<String> damage =
          checks.stream().flatMap(check -> check.findDamage().stream()).findFirst();
      damage.ifPresent(text -> damageByTable.put(tableName, text));
      if (checks.stream().allMatch(RelationCheck::isFinished)) {
        if (damage.isEmpty()) {
          damageByTable.remove(tableName);
        }
        skipTable();
      }
      return byteCount;
    } catch (SQLException e) {
      close();
      throw new IOException(
          "the page or index check of %s failed: %s"
              .formatted(tableName, Database.convertException(e).getMessage()),
          e);
    }
  }

  /** Continues with the next table. The present one keeps its known damage. */
  public void skipTable() {
    remainingTables.removeFirst();
    checks = null;
    if (remainingTables.isEmpty()) {
      close(); // The server would end the idle connection.
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private List<RelationCheck> listChecks(String tableName) throws SQLException {
    List<RelationCheck> tableChecks = new ArrayList<>();
    String pageFunction = functions.permitsPageCheck() ? functions.pageFunction() : null;
    String indexFunction = functions.indexFunction();
    for (StoredRelation relation :
        StoredRelation.listRelations(connection.getConnection(), tableName)) {
      if (pageFunction != null) {
        tableChecks.add(new PageCheck(relation, pageFunction));
      }
      if (!relation.indexMethod().isEmpty() && indexFunction != null) {
        if (relation.indexMethod().equals(IndexCheck.INDEX_METHOD)) {
          tableChecks.add(new IndexCheck(relation, indexFunction, damagedIndexes));
        } else {
          unsupportedIndexes.add(relation);
        }
      }
    }
    return tableChecks;
  }
}
