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
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the rows of some heap pages through an index, as a query of the application would. */
record IndexLookups(Connection connection, List<String> tableNames)
    implements IndexRotation.Store<IndexLookups.Index, Long> {
  /**
   * An index of the audited table {@code tableName}, or of its partition {@code heapName}.
   *
   * @param planName {@code name} without its schema
   * @param columns the quoted names of its key columns
   */
  record Index(
      String tableName, String heapName, String name, String planName, List<String> columns) {
    String describeDamage() {
      return "a lookup through the index %s misses a row of its table; run REINDEX INDEX CONCURRENTLY %1$s"
          .formatted(name);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexLookups.class);
  private static final int SLICE_PAGE_COUNT = 32;

  /** Shared by the values of a slice. One with more rows than its share is not judged. */
  private static final int MAX_FETCH_COUNT = 20_000;

  /**
   * An expression or a predicate would run the table owner's functions with this role's rights. An
   * extension's type, such as citext, has another equality than the lookup's operator.
   */
  private static final String INDEX_QUERY =
      """
      WITH RECURSIVE member(name, oid) AS (
          SELECT name, to_regclass(name)::oid FROM unnest(?::text[]) name
          UNION SELECT name, inhrelid FROM pg_inherits JOIN member ON inhparent = member.oid)
      SELECT name, indrelid::regclass, indexrelid::regclass, quote_ident(relname),
        ARRAY(SELECT quote_ident(attname)
          FROM unnest(indkey[0:indnkeyatts - 1]) WITH ORDINALITY part(attnum, ordinal)
            JOIN pg_attribute USING (attnum)
          WHERE attrelid = indrelid GROUP BY attname ORDER BY min(ordinal))
      FROM member JOIN pg_index ON indrelid = member.oid JOIN pg_class c ON c.oid = indexrelid
        JOIN pg_am ON pg_am.oid = relam
      WHERE relkind = 'i' AND amname IN ('btree', 'hash') AND indisvalid AND indexprs IS NULL
        AND indpred IS NULL AND has_table_privilege(indrelid, 'SELECT')
        AND NOT EXISTS (
          SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            JOIN pg_type base ON base.oid IN (t.oid, t.typbasetype)
          WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
            AND base.typnamespace <> 'pg_catalog'::regnamespace AND base.typtype <> 'e'
            AND (base.typtype <> 'd' OR base.oid <> t.oid))
      """;

  private static final String SETTINGS =
      """
      SET LOCAL statement_timeout = '1s'; SET LOCAL enable_seqscan = off;
      SET LOCAL enable_bitmapscan = off; SET LOCAL jit = off
      """;

  @Override
  public List<Index> listIndexes() throws IOException {
    try (PreparedStatement statement = connection.prepareStatement(INDEX_QUERY)) {
      statement.setArray(1, connection.createArrayOf("text", tableNames.toArray()));
      List<Index> indexes = new ArrayList<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        indexes.add(
            new Index(
                result.getString(1),
                result.getString(2),
                result.getString(3),
                result.getString(4),
                List.of((String[]) result.getArray(5).getArray())));
      }
      return indexes;
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  @Override
  public Optional<IndexRotation.Slice<Long>> lookUpRows(Index index, @Nullable Long start)
      throws IOException {
    try {
      connection.setAutoCommit(false);
      Optional<IndexRotation.Slice<Long>> slice = runLookups(index, start == null ? 0 : start);
      connection.rollback();
      connection.setAutoCommit(true);
      return slice;
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  private Optional<IndexRotation.Slice<Long>> runLookups(Index index, long startPage) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(SETTINGS);
      String query = null;
      // With all columns, the planner may prefer a unique index on some of the later ones.
      for (int count = index.columns().size(); count > 0 && query == null; count--) {
        String candidate =
            formatQuery(index.heapName(), index.columns().subList(0, count), startPage);
        query = usesIndex(statement, candidate, index) ? candidate : null;
      }
      if (query == null) {
        return Optional.empty();
      }
      ResultSet result = statement.executeQuery(query);
      result.next();
      boolean hasMiss = result.getBoolean(1);
      Long next = hasMiss ? startPage : startPage + SLICE_PAGE_COUNT;
      return Optional.of(
          new IndexRotation.Slice<>(hasMiss, next < result.getLong(2) ? next : null));
    } catch (SQLException e) {
      LOGGER.info(
          "Skipping the index {}: {}", index.name(), Database.convertException(e).getMessage());
      return Optional.empty();
    }
  }

  private String formatQuery(String heapName, List<String> columns, long startPage)
      throws SQLException {
    return """
      WITH slice AS MATERIALIZED (
          SELECT %2$s, array_agg(ctid) AS ctid FROM ONLY %1$s
          WHERE ctid >= '(%4$d,0)' AND ctid < '(%5$d,0)' AND num_nulls(%2$s) = 0 GROUP BY %2$s),
        share AS MATERIALIZED (SELECT 2 + %6$d / greatest(count(*), 1) AS row_count FROM slice)
      SELECT count(*) > 0, pg_relation_size('%7$s') / current_setting('block_size')::int
      FROM slice, share, LATERAL (
        SELECT ARRAY(SELECT ctid FROM ONLY %1$s heap WHERE %3$s LIMIT share.row_count) AS tids
        OFFSET 0) found
      WHERE cardinality(found.tids) < share.row_count AND NOT found.tids @> slice.ctid
      """
        .formatted(
            heapName,
            String.join(", ", columns),
            String.join(
                " AND ",
                columns.stream()
                    .map("heap.%1$s OPERATOR(pg_catalog.=) slice.%1$s"::formatted)
                    .toList()),
            startPage,
            startPage + SLICE_PAGE_COUNT,
            MAX_FETCH_COUNT,
            connection.unwrap(PGConnection.class).escapeLiteral(heapName));
  }

  /** No query can name its index, and with another plan each lookup could read the whole table. */
  private static boolean usesIndex(Statement statement, String query, Index index)
      throws SQLException {
    StringBuilder plan = new StringBuilder();
    for (ResultSet result = statement.executeQuery("EXPLAIN " + query); result.next(); ) {
      plan.append(result.getString(1));
    }
    return plan.indexOf("Tid Range Scan") >= 0
        && plan.indexOf("Index Scan using " + index.planName() + " on") >= 0
        && plan.indexOf("Index Cond") >= 0;
  }
}
