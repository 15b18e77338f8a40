package dev.catchup.connector.postgresql.integrity;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The SQL of an index's table, key and predicate, under the search_path at which it was read.
 *
 * @param planName the index's name without its schema
 */
record IndexDefinition(
    long heapOid, String heapName, String planName, String predicate, List<KeyPart> keyParts) {
  /** {@code probe} formats the operand with which {@code operator} finds a value. */
  record KeyPart(String expression, String operator, String probe) {
    /** Only a tsvector is not found by a value of its own type. */
    KeyPart(String expression, String operator) {
      this(expression, operator, operator.endsWith(".@@)") ? ALL_LEXEMES : "%s");
    }
  }

  /** Shared by the values of a slice. One with more rows than its share is not judged. */
  private static final int MAX_FETCH_COUNT = 20_000;

  private static final String ALL_LEXEMES =
      "(SELECT string_agg(array_to_tsvector(ARRAY[lexeme])::text, '&')::tsquery FROM unnest(%s))";

  /**
   * Each key part has the type, collation and operator of its operator class. An exact type keeps
   * another role's operator of the same name from being chosen.
   */
  private static final String QUERY =
      """
      SELECT indrelid, indrelid::regclass, quote_ident(relname),
        coalesce(pg_get_expr(indpred, indrelid), 'true'),
        format('(%s)', pg_get_indexdef(indexrelid, part + 1, false))
          || CASE typtype WHEN 'p' THEN '' ELSE '::' || format_type(opcintype, -1) END
          || coalesce(' COLLATE ' || nullif(indcollation[part], 0)::regcollation, ''),
        (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
          FROM pg_amop JOIN pg_operator operator ON operator.oid = amopopr
          WHERE amopfamily = opcfamily AND amoplefttype = opcintype
            AND (oprname IN ('=', '@>') AND amoprighttype = opcintype
              OR oprname = '@@' AND amoprighttype = 'tsquery'::regtype)
          ORDER BY oprname <> '=' LIMIT 1)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid, generate_series(0, indnkeyatts - 1) part,
        pg_opclass o JOIN pg_type t ON t.oid = opcintype
      WHERE indexrelid = ?::oid AND o.oid = indclass[part] ORDER BY part
      """;

  /**
   * Returns empty if {@code index} has been dropped. Omits the parts from one without an operator.
   */
  static Optional<IndexDefinition> readDefinition(Connection connection, IndexLookups.Index index)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setLong(1, index.oid());
      ResultSet result = statement.executeQuery();
      if (!result.next()) {
        return Optional.empty();
      }
      List<KeyPart> parts = new ArrayList<>();
      IndexDefinition definition =
          new IndexDefinition(
              result.getLong(1),
              result.getString(2),
              result.getString(3),
              result.getString(4),
              parts);
      for (boolean hasRow = true; hasRow && result.getString(6) != null; hasRow = result.next()) {
        parts.add(new KeyPart(result.getString(5), result.getString(6)));
      }
      return Optional.of(definition);
    }
  }

  /**
   * Selects whether a lookup by the first {@code partCount} key parts misses a row of some pages,
   * and the table's page count. A value that does not find itself, such as NULL, is skipped.
   */
  String formatLookupQuery(int partCount, long startPage, long endPage) {
    // The coalesce keeps the planner from reading the slice through a partial index.
    return """
      WITH "catchup slice" AS MATERIALIZED (
          SELECT %3$s, ctid FROM (
            SELECT %4$s, array_agg(ctid) AS ctid FROM ONLY %1$s
            WHERE ctid >= '(%8$d,0)' AND ctid < '(%9$d,0)' AND coalesce(%2$s, false)
            GROUP BY %5$s OFFSET 0) grouped
          WHERE %6$s),
        share AS MATERIALIZED (
          SELECT 2 + %10$d / greatest(count(*), 1) AS row_count FROM "catchup slice")
      SELECT count(*) > 0, pg_relation_size(%11$d::oid) / current_setting('block_size')::int
      FROM "catchup slice", share "catchup share", LATERAL (
        SELECT ARRAY(
          SELECT ctid FROM ONLY %1$s WHERE %7$s AND %2$s LIMIT "catchup share".row_count) AS tids
        OFFSET 0) found
      WHERE cardinality(found.tids) < row_count AND NOT found.tids @> "catchup slice".ctid
      """
        .formatted(
            heapName,
            predicate,
            formatParts(partCount, "%4$s AS probe_%1$d", ", "),
            formatParts(partCount, "%2$s AS value_%1$d", ", "),
            formatParts(partCount, "%1$d", ", "),
            formatParts(partCount, "value_%1$d %3$s %4$s", " AND "),
            formatParts(partCount, "%2$s %3$s \"catchup slice\".probe_%1$d", " AND "),
            startPage,
            endPage,
            MAX_FETCH_COUNT,
            heapOid);
  }

  /** {@code format} gets each part's number, expression, operator and probe. */
  private String formatParts(int partCount, String format, String separator) {
    return IntStream.rangeClosed(1, partCount)
        .mapToObj(
            number -> {
              KeyPart part = keyParts.get(number - 1);
              return format.formatted(
                  number,
                  part.expression(),
                  part.operator(),
                  part.probe().formatted("value_" + number));
            })
        .collect(Collectors.joining(separator));
  }
}
