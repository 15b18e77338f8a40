package dev.catchup.connector.postgresql.copy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** Answers, on demand, what only a difference in columns makes relevant about one table. */
record ColumnCatalog(Connection connection, long tableOid) {
  private static final String DROPPED_QUERY =
      "SELECT FROM pg_attribute WHERE attrelid = ?::oid AND attisdropped";

  /** pg_depend omits built-in functions, so their IDs come from the default's expression tree. */
  private static final String COMPUTED_QUERY =
      """
      SELECT FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
      WHERE attrelid = ?::oid AND attnum = ?
        AND (attidentity <> '' OR attgenerated <> '' OR adbin::text LIKE '%{SQLVALUEFUNCTION %'
          OR EXISTS (SELECT FROM regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') id
            JOIN pg_proc p ON p.oid = id[1]::oid WHERE provolatile <> 'i'))
      """;

  private static final String UNIQUE_QUERY =
      """
      SELECT FROM pg_index
      WHERE indrelid = ?::oid AND indisunique AND indnkeyatts = 1 AND indkey[0] <> ALL (?::int2[]) AND indkey[0] > 0
      """;

  /** Returns whether a column other than those of {@code columnNumbers} is unique by itself. */
  boolean hasOtherUniqueColumn(List<Integer> columnNumbers) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(UNIQUE_QUERY)) {
      statement.setLong(1, tableOid);
      statement.setArray(2, connection.createArrayOf("int4", columnNumbers.toArray()));
      ResultSet result = statement.executeQuery();
      return result.next();
    }
  }

  boolean hasDroppedColumn() throws SQLException {
    return hasRow(DROPPED_QUERY, tableOid);
  }

  /** Returns whether a row that is written without the column gets a value that is no constant. */
  boolean hasComputedDefault(int columnNumber) throws SQLException {
    return hasRow(COMPUTED_QUERY, tableOid, columnNumber);
  }

  private boolean hasRow(String query, long... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setLong(index + 1, parameters[index]);
      }
      ResultSet result = statement.executeQuery();
      return result.next();
    }
  }
}
