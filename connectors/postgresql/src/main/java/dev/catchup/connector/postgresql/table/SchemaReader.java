package dev.catchup.connector.postgresql.table;

import dev.catchup.connector.support.value.ValueConversion;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads a table's schema, and refuses a table that the feed cannot describe completely. */
public final class SchemaReader {
  private record Publication(String name, boolean hasGeneratedColumns, Set<String> versions) {}

  /**
   * A domain counts as its base type. Only a relation that stores rows has the value that ADD
   * COLUMN gave them. Here and below, a subquery hides a parameter from the planner, which then
   * keeps one plan. Planning takes ten times as long as the execution.
   */
  private static final String COLUMN_QUERY =
      """
      SELECT a.attnum, a.attname, quote_ident(a.attname), format_type(t.oid, base.modifier),
        (SELECT proname FROM pg_proc WHERE oid = t.typoutput),
        coalesce((SELECT proname FROM pg_type e JOIN pg_proc p ON p.oid = e.typoutput
          WHERE e.oid = t.typelem AND e.typdelim = ',' AND t.typoutput = 'array_out'::regproc), ''),
        (SELECT array_to_string(attmissingval, '') FROM pg_attribute
          WHERE attrelid = (SELECT ?::oid) AND attname = a.attname AND atthasmissing),
        a.attgenerated,
        coalesce((SELECT CASE WHEN has_schema_privilege(oprnamespace, 'USAGE')
            THEN concat('OPERATOR(', oprnamespace::regnamespace, '.=)') ELSE '::text =' END
          FROM pg_operator WHERE oprname = '=' AND oprleft = t.oid AND oprright = t.oid
            AND oprnamespace = t.typnamespace), '='),
        %s,
        CASE WHEN t.typname = 'citext' THEN 'citext' ELSE coalesce((SELECT collname::text
          FROM pg_collation WHERE oid = a.attcollation AND NOT collisdeterministic), '') END
      FROM pg_attribute a,
        LATERAL (WITH RECURSIVE chain(oid, modifier) AS (
          SELECT a.atttypid, a.atttypmod
          UNION ALL SELECT typbasetype, typtypmod FROM chain JOIN pg_type USING (oid)
            WHERE typtype = 'd') TABLE chain) base
        JOIN pg_type t ON t.oid = base.oid AND t.typtype <> 'd'
      WHERE a.attrelid = (SELECT ?::oid) AND a.attnum > 0 AND NOT a.attisdropped
      ORDER BY a.attnum
      """
          .formatted(TypeDefinition.EXPRESSION);

  /**
   * Prefers the publication in use, then one with few tables, whose feed is the cheapest. The view
   * pg_publication_tables would lock every published table. The column pubgencols is new in 18, and
   * prexcept in 19.
   */
  private static final String PUBLICATION_QUERY =
      """
      WITH lineage AS MATERIALIZED (
        SELECT leaf, c.oid, c.relnamespace FROM unnest((SELECT ?::oid[])) leaf,
          unnest(leaf || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(leaf))) member
          JOIN pg_class c ON c.oid = member)
      SELECT p.pubname, to_jsonb(p) ->> 'pubgencols' = 's',
        ARRAY(SELECT concat(p.oid, '/', p.xmin)
          UNION SELECT oid::text FROM pg_publication_rel
            WHERE prpubid = p.oid AND prrelid IN (SELECT oid FROM lineage)
          UNION SELECT oid::text FROM pg_publication_namespace
            WHERE pnpubid = p.oid AND pnnspid IN (SELECT relnamespace FROM lineage))
      FROM pg_publication p
      WHERE p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate
        AND NOT (p.pubviaroot AND (SELECT relispartition FROM pg_class WHERE oid = ?::oid))
        AND NOT EXISTS (SELECT FROM pg_publication_rel r JOIN lineage l ON l.oid = r.prrelid
          WHERE r.prpubid = p.oid AND to_jsonb(r) ->> 'prexcept' = 'true')
        AND (p.puballtables OR NOT EXISTS (
          SELECT FROM lineage l
            LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = l.oid
            LEFT JOIN pg_publication_namespace n ON n.pnpubid = p.oid AND n.pnnspid = l.relnamespace
          GROUP BY leaf
          HAVING count(r.oid) + count(n.oid) = 0 OR count(r.prqual) > 0 OR bool_or(
            r.prattrs IS NOT NULL AND EXISTS (
              SELECT FROM pg_attribute WHERE attrelid = l.oid AND attnum > 0 AND NOT attisdropped
                AND attgenerated = '' AND attnum <> ALL (r.prattrs::int2[])))))
      ORDER BY p.pubname <> ?, p.puballtables,
        (SELECT count(*) FROM pg_publication_rel WHERE prpubid = p.oid), p.pubname
      """;

  private static final String OPEN_PUBLICATION_QUERY =
      """
      SELECT pubname FROM pg_publication
      WHERE puballtables OR oid IN (SELECT pnpubid FROM pg_publication_namespace)
      ORDER BY puballtables, pubname
      """;

  private SchemaReader() {}

  /** Returns every column of the table, whether it is published or not. */
  public static TableSchema readSchema(
      Connection connection, String tableName, String preferredPublication)
      throws SQLException, IOException {
    RelationReader.Table table = RelationReader.readTable(connection, tableName);
    List<Publication> publications = queryPublications(connection, table, preferredPublication);
    if (publications.isEmpty()) {
      throw createPublicationException(connection, table.name());
    }
    return readSchema(connection, table, publications.getFirst());
  }

  /**
   * Like {@link #readSchema}, for a reader without a feed. Each stored column counts as published.
   */
  public static TableSchema readUnpublishedSchema(Connection connection, String tableName)
      throws SQLException, IOException {
    return readSchema(
        connection,
        RelationReader.readQueriedTable(connection, tableName),
        new Publication("", true, Set.of()));
  }

  private static TableSchema readSchema(
      Connection connection, RelationReader.Table table, Publication publication)
      throws SQLException, IOException {
    List<Column> columns =
        readColumns(
            connection, table.relations().rootOid(), listLeafOids(table).getFirst(), publication);
    List<String> names = columns.stream().map(Column::name).toList();
    List<String> keyNames =
        table.keyNames().isEmpty()
            ? columns.stream().filter(Column::isPublished).map(Column::name).toList()
            : table.keyNames();
    List<Integer> keyIndexes = keyNames.stream().map(names::indexOf).toList();
    if (keyIndexes.isEmpty()
        || keyIndexes.stream().anyMatch(index -> index < 0 || !columns.get(index).isPublished())) {
      throw new ConfigurationMismatchException(
          "the feed of %s lacks a column of its key %s; publish generated columns"
              .formatted(table.name(), table.keyNames()));
    }
    return new TableSchema(
        table.name(),
        table.relations(),
        columns,
        keyIndexes,
        table.keyConstraint(),
        publication.name(),
        publication.versions(),
        "");
  }

  /** Names the publications that have all of the table, the best one first. */
  public static List<String> listPublications(
      Connection connection, String tableName, String preferredPublication)
      throws SQLException, IOException {
    RelationReader.Table table = RelationReader.readTable(connection, tableName);
    return queryPublications(connection, table, preferredPublication).stream()
        .map(Publication::name)
        .toList();
  }

  /** Names the publications that will also have tables which are created later. */
  public static List<String> listOpenPublications(Connection connection) throws SQLException {
    List<String> names = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(OPEN_PUBLICATION_QUERY)) {
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        names.add(result.getString(1));
      }
    }
    return names;
  }

  static List<String> listPublications(Connection connection, long rootOid, List<Long> leafOids)
      throws SQLException {
    return queryPublications(connection, rootOid, leafOids, "").stream()
        .map(Publication::name)
        .toList();
  }

  private static List<Long> listLeafOids(RelationReader.Table table) {
    return table.relations().leaves().isEmpty()
        ? List.of(table.relations().rootOid())
        : table.relations().leaves().stream().map(Relations.Leaf::oid).toList();
  }

  private static List<Column> readColumns(
      Connection connection, long rootOid, long leafOid, Publication publication)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(COLUMN_QUERY)) {
      statement.setLong(1, leafOid);
      statement.setLong(2, rootOid);
      List<Column> columns = new ArrayList<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        // The driver returns the empty "char" as an empty string, and 's' stands for stored.
        String generation = result.getString(8);
        columns.add(
            new Column(
                result.getInt(1),
                result.getString(2),
                result.getString(3),
                result.getString(2),
                result.getString(4),
                result.getString(5),
                result.getString(6),
                result.getString(7),
                !generation.isEmpty(),
                generation.isEmpty()
                    || (generation.equals("s") && publication.hasGeneratedColumns()),
                ValueConversion.IDENTITY,
                KeyForm.chooseForm(result.getString(4), result.getString(4)),
                result.getString(9),
                TypeDefinition.parseParts((String[]) result.getArray(10).getArray()),
                result.getString(11)));
      }
      return columns;
    }
  }

  private static List<Publication> queryPublications(
      Connection connection, RelationReader.Table table, String preferredName) throws SQLException {
    return queryPublications(
        connection, table.relations().rootOid(), listLeafOids(table), preferredName);
  }

  private static List<Publication> queryPublications(
      Connection connection, long rootOid, List<Long> leafOids, String preferredName)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(PUBLICATION_QUERY)) {
      statement.setArray(1, connection.createArrayOf("int8", leafOids.toArray()));
      statement.setLong(2, rootOid);
      statement.setString(3, preferredName);
      List<Publication> publications = new ArrayList<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        publications.add(
            new Publication(
                result.getString(1),
                result.getBoolean(2),
                Set.of((String[]) result.getArray(3).getArray())));
      }
      return publications;
    }
  }

  private static IOException createPublicationException(Connection connection, String tableName)
      throws SQLException {
    return new ConfigurationMismatchException(
        "no publication has every row, column and operation of %s and its partitions or child tables. %s"
            .formatted(
                tableName,
                SetupPlanner.planPublication(connection, tableName).stream()
                    .reduce((first, second) -> first + " " + second)
                    .map(statements -> "Run, in this order: " + statements)
                    .orElse("Remove the filter or the column list of catchup's publication")));
  }
}
