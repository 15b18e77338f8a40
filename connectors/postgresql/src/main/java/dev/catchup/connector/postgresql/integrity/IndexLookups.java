package dev.catchup.connector.postgresql.integrity;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.support.file.IndexRotation;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up the rows of some heap pages through an index, as a query of the application would.
 *
 * @param skipsBtrees whether another check covers them
 */
record IndexLookups(Connection connection, List<String> tableNames, boolean skipsBtrees)
    implements IndexRotation.Store<IndexLookups.Index> {
  /** An index of an audited table, or of one of its partitions. */
  record Index(IndexRotation.IndexId id, long oid, boolean hasSlowLookups, boolean supportsLookups)
      implements IndexRotation.Index {
    @Override
    public String describeDamage() {
      return "a lookup through the index %s misses a row of its table; run REINDEX INDEX CONCURRENTLY %1$s"
          .formatted(id.name());
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexLookups.class);
  private static final int SLICE_PAGE_COUNT = 32;

  /** A lookup in a GIN or GiST index reads far more than one path to a leaf. */
  private static final int SLOW_SLICE_PAGE_COUNT = 1;

  /**
   * Built-in objects have no row in pg_depend. Any other function would run the table owner's code
   * with this role's rights, whereas only a superuser creates an operator class. Those that
   * extensions have for GiST may be inexact.
   */
  private static final String INDEX_QUERY =
      """
      WITH RECURSIVE member(name, oid) AS (
          SELECT name, to_regclass(name)::oid FROM unnest(?::text[]) name
          UNION SELECT name, inhrelid FROM pg_inherits JOIN member ON inhparent = member.oid)
      SELECT name, indexrelid::regclass, indexrelid, amname NOT IN ('btree', 'hash'),
        amname IN ('btree', 'hash', 'gin', 'gist', 'spgist')
        AND has_table_privilege(indrelid, 'SELECT')
        AND NOT EXISTS (
          SELECT FROM pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = indexrelid
            AND (refclassid = ANY ('{pg_proc, pg_operator}'::regclass[])
              OR refclassid = 'pg_opclass'::regclass AND amname IN ('gist', 'spgist')
              OR refclassid = 'pg_type'::regclass AND NOT EXISTS (
                SELECT FROM pg_type WHERE typtype = 'e' AND refobjid IN (oid, typarray))))
      FROM member JOIN pg_index ON indrelid = member.oid JOIN pg_class c ON c.oid = indexrelid
        JOIN pg_am ON pg_am.oid = relam
      WHERE relkind = 'i' AND indisvalid AND NOT (? AND amname = 'btree')
      """;

  /** With this search_path, no function of another schema can replace a built-in one. */
  private static final String SETTINGS =
      """
      SET LOCAL statement_timeout = '1s'; SET LOCAL enable_seqscan = off; SET LOCAL jit = off;
      SET LOCAL search_path = pg_catalog; SET LOCAL gin_fuzzy_search_limit = 0;
      """;

  @Override
  public Set<String> listTableNames() {
    return Set.copyOf(tableNames);
  }

  @Override
  public List<Index> listIndexes() throws IOException {
    try (PreparedStatement statement = connection.prepareStatement(INDEX_QUERY)) {
      statement.setArray(1, connection.createArrayOf("text", tableNames.toArray()));
      statement.setBoolean(2, skipsBtrees);
      List<Index> indexes = new ArrayList<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        indexes.add(
            new Index(
                new IndexRotation.IndexId(result.getString(1), result.getString(2)),
                result.getLong(3),
                result.getBoolean(4),
                result.getBoolean(5)));
      }
      return indexes;
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public Optional<IndexRotation.Slice> lookUpRows(Index index, String start) throws IOException {
    try {
      connection.setAutoCommit(false);
      Optional<IndexRotation.Slice> slice =
          runLookups(index, start.isEmpty() ? 0 : Long.parseLong(start));
      connection.rollback();
      connection.setAutoCommit(true);
      return slice;
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  private Optional<IndexRotation.Slice> runLookups(Index index, long startPage) {
    long endPage = startPage + (index.hasSlowLookups() ? SLOW_SLICE_PAGE_COUNT : SLICE_PAGE_COUNT);
    try (Statement statement = connection.createStatement()) {
      statement.execute(SETTINGS + "SET LOCAL enable_bitmapscan = " + index.hasSlowLookups());
      IndexDefinition definition = IndexDefinition.readDefinition(connection, index).orElse(null);
      if (definition == null) {
        return Optional.empty();
      }
      // With all parts, the planner may prefer a unique index on some of the later ones.
      for (int partCount = definition.keyParts().size(); partCount > 0; partCount--) {
        String query = definition.formatLookupQuery(partCount, startPage, endPage);
        if (usesIndex(statement, query, definition.planName())) {
          ResultSet result = statement.executeQuery(query);
          result.next();
          boolean hasMiss = result.getBoolean(1);
          long next = hasMiss ? startPage : endPage;
          return Optional.of(
              new IndexRotation.Slice(
                  hasMiss, next < result.getLong(2) ? Long.toString(next) : ""));
        }
      }
    } catch (SQLException e) {
      LOGGER.info(
          "Skipping the index {}: {}",
          index.id().name(),
          Database.convertException(e).getMessage());
    }
    return Optional.empty();
  }

  /** No query can name its index, and with another plan each lookup could read the whole table. */
  private static boolean usesIndex(Statement statement, String query, String planName)
      throws SQLException {
    StringBuilder plan = new StringBuilder();
    for (ResultSet result = statement.executeQuery("EXPLAIN " + query); result.next(); ) {
      plan.append(result.getString(1));
    }
    return plan.indexOf("Tid Range Scan") >= 0
        && (plan.indexOf("Index Scan using " + planName + " on") >= 0
            || plan.indexOf("Bitmap Index Scan on " + planName + " ") >= 0)
        && plan.indexOf("Index Cond") >= 0;
  }
}
