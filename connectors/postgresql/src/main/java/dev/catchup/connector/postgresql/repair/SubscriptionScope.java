package dev.catchup.connector.postgresql.repair;

import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells which rows a subscription writes. It would later insert any other row that a repair has
 * inserted, and stop at the duplicate.
 */
final class SubscriptionScope {
  private static final String NAME_QUERY =
      """
      SELECT ARRAY(SELECT DISTINCT unnest(subpublications)
        FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid WHERE srrelid = ANY (?::oid[]))
      """;

  private static final String PARTIAL_PUBLICATION_QUERY =
      """
      SELECT min(pubname), bool_or(attnames::text[] @> ?::text[]) AS has_columns
      FROM pg_publication_tables JOIN pg_publication USING (pubname)
      WHERE pubname = ANY (?::text[]) AND (schemaname, tablename) IN (
        SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE c.oid = ANY (?::oid[]))
      GROUP BY schemaname, tablename
      HAVING bool_and(rowfilter IS NOT NULL)
        OR NOT (bool_or(pubinsert) AND bool_or(pubdelete) AND bool_or(attnames::text[] @> ?::text[]))
      """;

  private static final String UNSUBSCRIBED_QUERY =
      """
      SELECT relation FROM unnest(?::oid[]) relation WHERE NOT EXISTS (SELECT FROM pg_subscription_rel
        WHERE srrelid = relation OR srrelid IN (SELECT relid FROM pg_partition_ancestors(relation)))
      """;

  private SubscriptionScope() {}

  /** {@code reader} is a connection to the copy. */
  static void checkPublications(Connection primary, Connection reader, ColumnMapping mapping)
      throws SQLException, IOException {
    TableSchema source = mapping.source();
    TableSchema copy = mapping.copy();
    // A publication omits generated columns by default.
    Object[] columnNames =
        mapping.sourceColumns().stream()
            .filter(column -> !column.isGenerated())
            .map(Column::name)
            .toArray();
    try (PreparedStatement nameQuery = reader.prepareStatement(NAME_QUERY);
        PreparedStatement query = primary.prepareStatement(PARTIAL_PUBLICATION_QUERY)) {
      nameQuery.setArray(1, reader.createArrayOf("int8", copy.relations().oids().toArray()));
      ResultSet names = nameQuery.executeQuery();
      names.next();
      query.setArray(1, primary.createArrayOf("text", columnNames));
      query.setArray(2, primary.createArrayOf("text", (Object[]) names.getArray(1).getArray()));
      query.setArray(3, primary.createArrayOf("int8", source.relations().oids().toArray()));
      query.setArray(4, primary.createArrayOf("text", columnNames));
      ResultSet result = query.executeQuery();
      if (result.next()) {
        throw new ConfigurationMismatchException(
            (result.getBoolean(2)
                    ? "the subscription's publication %s has a row filter for %s, or omits inserts or deletes, so the copy is not meant to have the source's rows"
                    : "the subscription's publication %s omits columns of %s, so the copy is not meant to have their values; list them in the view's ignored_fields")
                .formatted(result.getString(1), source.name()));
      }
    }
  }

  /** Returns the OIDs of the partitions and child tables that no subscription writes. */
  static Set<String> listUnsubscribedOids(Connection reader, TableSchema copy) throws SQLException {
    Set<String> oids = new HashSet<>();
    try (PreparedStatement statement = reader.prepareStatement(UNSUBSCRIBED_QUERY)) {
      statement.setArray(1, reader.createArrayOf("int8", copy.relations().oids().toArray()));
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        oids.add(result.getString(1));
      }
    }
    return oids;
  }
}
