package dev.catchup.connector.postgresql.table;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads a table's schema, and refuses a table that the feed cannot describe completely. */
public final class SchemaReader {
  private static final String TABLE_QUERY =
      """
      WITH member AS (
        SELECT * FROM pg_class WHERE oid = ANY (
          to_regclass(?) || ARRAY(SELECT relid FROM pg_partition_tree(to_regclass(?)))))
      SELECT c.oid, format('%I.%I', n.nspname, c.relname) AS name,
        (SELECT bool_and(relpersistence = 'p' AND relkind IN ('r', 'p')) FROM member) AS is_logged,
        (SELECT bool_and(relreplident IN ('d', 'f')
           OR (c.relreplident = 'i' AND EXISTS (
             SELECT FROM pg_index WHERE indrelid = member.oid AND indisreplident)))
         FROM member) AS has_identity,
        CASE c.relkind WHEN 'p' THEN
          (SELECT string_agg(relfilenode::text, ',' ORDER BY oid) FROM member) END AS files,
        ARRAY(SELECT a.attname::text
          FROM pg_index i, unnest(i.indkey) WITH ORDINALITY k(number, rank), pg_attribute a
          WHERE i.indrelid = c.oid AND i.indimmediate AND k.rank <= i.indnkeyatts
            AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
            AND a.attrelid = c.oid AND a.attnum = k.number
          ORDER BY k.rank) AS key_columns
      FROM member c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.oid = to_regclass(?)
      """;

  private static final String COLUMN_QUERY =
      """
      SELECT a.attname, quote_ident(a.attname), a.atttypid, a.atttypmod, (SELECT proname FROM pg_proc WHERE oid = t.typoutput),
        coalesce((SELECT proname FROM pg_type e JOIN pg_proc p ON p.oid = e.typoutput
          WHERE e.oid = t.typelem AND e.typdelim = ',' AND t.typoutput = 'array_out'::regproc), '')
      FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
      WHERE a.attrelid = ?::oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
      ORDER BY a.attnum
      """;

  /**
   * Prefers the publication in use, then one with few tables, whose feed is the cheapest. The view
   * pg_publication_tables would lock every published table.
   */
  private static final String PUBLICATION_QUERY =
      """
      SELECT p.pubname FROM pg_class c CROSS JOIN pg_publication p
        LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
      WHERE c.oid = ?::oid AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate
        AND CASE WHEN p.pubviaroot THEN NOT c.relispartition ELSE c.relkind = 'r' END
        AND (p.puballtables OR r.oid IS NOT NULL OR EXISTS (
          SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = c.relnamespace))
        AND r.prqual IS NULL
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
          AND NOT attisdropped AND attgenerated = '' AND attnum <> ALL (r.prattrs::int2[]))
      ORDER BY p.pubname <> ?, p.puballtables,
        (SELECT count(*) FROM pg_publication_rel WHERE prpubid = p.oid), p.pubname
      LIMIT 1
      """;

  private SchemaReader() {}

  public static TableSchema readSchema(
      Connection connection, String table, String preferredPublication)
      throws SQLException, IOException {
    try (PreparedStatement statement = connection.prepareStatement(TABLE_QUERY)) {
      for (int index = 1; index <= 3; index++) {
        statement.setString(index, table);
      }
      ResultSet result = statement.executeQuery();
      if (!result.next()) {
        throw new IOException("table " + table + " does not exist");
      }
      long oid = result.getLong("oid");
      String name = result.getString("name");
      if (!result.getBoolean("is_logged")) {
        throw new IOException(name + " is not a logged table, so it has no change feed");
      }
      List<Column> columns = readColumns(connection, oid);
      List<String> names = columns.stream().map(Column::name).toList();
      List<Integer> keyIndexes =
          Arrays.stream((String[]) result.getArray("key_columns").getArray())
              .map(names::indexOf)
              .toList();
      if (!result.getBoolean("has_identity") || keyIndexes.isEmpty() || keyIndexes.contains(-1)) {
        throw new IOException(
            name
                + " needs a primary key that is neither deferrable nor generated, or REPLICA"
                + " IDENTITY USING INDEX; REPLICA IDENTITY NOTHING is not supported. Do not publish"
                + " it before that: its updates and deletes would fail");
      }
      String publication = findPublication(connection, oid, name, preferredPublication);
      return new TableSchema(
          oid, name, columns, keyIndexes, publication, result.getString("files"));
    }
  }

  private static List<Column> readColumns(Connection connection, long oid) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(COLUMN_QUERY)) {
      statement.setLong(1, oid);
      ResultSet result = statement.executeQuery();
      List<Column> columns = new ArrayList<>();
      while (result.next()) {
        columns.add(
            new Column(
                result.getString(1),
                result.getString(2),
                (int) result.getLong(3),
                result.getInt(4),
                result.getString(5),
                result.getString(6)));
      }
      return columns;
    }
  }

  private static String findPublication(
      Connection connection, long oid, String name, String preferredPublication)
      throws SQLException, IOException {
    try (PreparedStatement statement = connection.prepareStatement(PUBLICATION_QUERY)) {
      statement.setLong(1, oid);
      statement.setString(2, preferredPublication);
      ResultSet result = statement.executeQuery();
      if (!result.next()) {
        throw new IOException(
            ("no publication has every row, column and operation of %s. Run: CREATE PUBLICATION"
                    + " catchup FOR TABLE %s (for a partitioned table, WITH"
                    + " (publish_via_partition_root))")
                .formatted(name, name));
      }
      return result.getString(1);
    }
  }
}
