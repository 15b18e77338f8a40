package dev.catchup.connector.postgresql.follow;

import com.google.common.collect.Sets;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.Relations;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.source.HeadCondition;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Gives a position to DDL that changes rows without the feed. The rows keep their earlier
 * positions, so the history does not describe a copy that is behind the DDL.
 */
final class UnloggedChanges {
  /** The row of a system column keeps the ID of the transaction that created the relation. */
  private static final String ATTACHMENT_QUERY =
      """
      SELECT i.xmin, inhrelid FROM pg_inherits i
        JOIN pg_attribute a ON attrelid = inhrelid AND attnum = -1
      WHERE inhrelid = ANY (?::oid[]) AND i.xmin <> a.xmin
      """;

  private static final String SIZE_QUERY =
      """
      SELECT bool_or(relkind = 'p' OR pg_relation_size(oid) > 0) FROM pg_class
      WHERE oid = ANY (?::oid[])
      """;

  /** A rewrite that converts values updates their column in the same transaction. */
  private static final String CONVERSION_QUERY =
      """
      SELECT FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
      WHERE c.oid = ANY (?::oid[]) AND attnum > 0 AND a.xmin = c.xmin
      """;

  private static final String VIA_ROOT_QUERY =
      "SELECT FROM pg_publication WHERE pubname = ? AND pubviaroot";

  private final TableSession session;
  private final Map<String, Long> positionsByColumn = new HashMap<>();
  private final Map<Long, Integer> attachmentIds = new HashMap<>();

  /** Their attachments precede the snapshot. Emptied by the first check. */
  private Set<Long> scannedOids;

  private Set<Long> checkedOids = Set.of();
  private CatalogFacts catalogFacts = CatalogFacts.NONE;

  UnloggedChanges(TableSession session, TableSchema schema) {
    this.session = session;
    scannedOids = schema.relations().oids();
  }

  /** See {@link HeadCondition.UnloggedChanges}. */
  Map<String, Long> getPositions() {
    return Map.copyOf(positionsByColumn);
  }

  /** See {@link FollowerState#attachmentIds}. */
  Map<Long, Integer> getAttachmentIds() {
    return Map.copyOf(attachmentIds);
  }

  CatalogFacts getCatalogFacts() {
    return catalogFacts;
  }

  /**
   * Returns whether the catalog has a change since the last call that is not known to be harmless.
   */
  boolean updateCatalogFacts(TableSchema schema) throws SQLException {
    CatalogFacts.Comparison comparison =
        catalogFacts.compareWithCatalog(session.getConnection(), schema.relations());
    catalogFacts = comparison.present();
    return comparison.hasChange();
  }

  /**
   * Rows that a partition has lost without a message may have been inserted again since, so that a
   * verification finds no difference. A copy can still be between the two.
   */
  void recordRemovedFiles(FollowerState earlier, TableSchema schema) throws SQLException {
    Relations relations = schema.relations();
    if (!relations.listFileNodes().containsAll(earlier.fileNodes())
        && (!relations.oids().containsAll(earlier.catalogFacts().digestsByOid().keySet())
            || (relations.isPartitioned() && omitsPartitionTruncations(schema.publication())))) {
      recordRows();
    }
  }

  /** Returns whether new files are the only sign of a change, as after VACUUM FULL. */
  boolean isPlainRewrite(FollowerState earlier, TableSchema earlierSchema, TableSchema schema)
      throws SQLException {
    Set<Long> oids = schema.relations().oids();
    if (!oids.equals(earlierSchema.relations().oids())
        || !schema.columns().equals(earlierSchema.columns())
        || !positionsByColumn.equals(earlier.changePositions())) {
      return false;
    }
    List<Long> rewrittenOids =
        schema.relations().leaves().stream()
            .filter(leaf -> !earlier.fileNodes().contains(leaf.fileNode()))
            .map(Relations.Leaf::oid)
            .toList();
    try (PreparedStatement statement = prepareQuery(CONVERSION_QUERY, rewrittenOids)) {
      return !statement.executeQuery().next();
    }
  }

  /** Continues after another follower. */
  void restoreState(FollowerState state) {
    positionsByColumn.putAll(state.changePositions());
    attachmentIds.putAll(state.attachmentIds());
    catalogFacts = state.catalogFacts();
    scannedOids = Set.of();
  }

  /**
   * A removed column keeps its position, so that a later column with its name counts as a change.
   */
  void recordColumns(FollowerState earlier, TableSchema schema) throws SQLException, IOException {
    SchemaSignature.Difference difference = earlier.schema().compareColumns(schema);
    Set<String> names = new HashSet<>(difference.changedNames());
    names.addAll(Sets.intersection(difference.addedNames(), positionsByColumn.keySet()));
    // A rewrite clears the initial value, which the rows' earlier versions then lack.
    List<String> rewrittenNames =
        schema.columns().stream()
            .filter(column -> column.initialValue() == null)
            .map(Column::name)
            .filter(difference.addedNames()::contains)
            .toList();
    if (!rewrittenNames.isEmpty()
        && (earlier.mayBeRewritten(schema.relations())
            || earlier.mayBeRewritten(readRelations(schema)))) {
      names.addAll(rewrittenNames);
    }
    if (!names.isEmpty()) {
      long position = session.readStatus().insertPosition();
      names.forEach(name -> positionsByColumn.put(name, position));
    }
  }

  void recordRows() throws SQLException {
    positionsByColumn.put(
        HeadCondition.UnloggedChanges.ALL_MEMBERS, session.readStatus().insertPosition());
  }

  /** The feed's earlier writes to a relation that is attached by now count as the table's. */
  void checkAttachments(TableSchema schema, RowListener listener) throws SQLException {
    Set<Long> oids = schema.relations().oids();
    if (oids.size() > 1 && !oids.equals(checkedOids)) {
      List<Long> attachedOids = new ArrayList<>();
      Map<Long, Integer> newIds = new HashMap<>();
      try (PreparedStatement statement =
          prepareQuery(ATTACHMENT_QUERY, List.copyOf(Sets.difference(oids, checkedOids)))) {
        for (ResultSet result = statement.executeQuery(); result.next(); ) {
          int transactionId = Integer.parseUnsignedInt(result.getString(1));
          long oid = result.getLong(2);
          newIds.put(oid, transactionId);
          // An ID has 32 bits, so an old one is recognized only by being known.
          if (!scannedOids.contains(oid)
              && !Objects.equals(attachmentIds.get(oid), transactionId)
              && !listener.isDelivered(transactionId)) {
            attachedOids.add(oid);
          }
        }
      }
      try (PreparedStatement statement = prepareQuery(SIZE_QUERY, attachedOids)) {
        ResultSet result = statement.executeQuery();
        if (result.next() && result.getBoolean(1)) {
          recordRows();
        }
      }
      attachmentIds.putAll(newIds);
    }
    attachmentIds.keySet().retainAll(oids);
    scannedOids = Set.of();
    checkedOids = oids;
  }

  private boolean omitsPartitionTruncations(String publication) throws SQLException {
    try (PreparedStatement statement = session.getConnection().prepareStatement(VIA_ROOT_QUERY)) {
      statement.setString(1, publication);
      return statement.executeQuery().next();
    }
  }

  /** {@code schema} has the files from before its columns were read. */
  private Relations readRelations(TableSchema schema) throws SQLException, IOException {
    return SchemaReader.readSchema(
            session.getConnection(), session.getTable().name(), schema.publication())
        .relations();
  }

  private PreparedStatement prepareQuery(String query, List<Long> oids) throws SQLException {
    PreparedStatement statement = session.getConnection().prepareStatement(query);
    statement.setArray(1, session.getConnection().createArrayOf("int8", oids.toArray()));
    return statement;
  }
}
