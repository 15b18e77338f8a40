package dev.catchup.connector.postgresql.table;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A table with its partitions or the tables that inherit from it: all that a query of it reads.
 *
 * @param oids of the table and of each descendant
 * @param leaves those that store rows, in the order of their OIDs
 * @param hasFullIdentity whether the feed has the whole old row of each update and delete
 */
public record Relations(
    long rootOid,
    Set<Long> oids,
    List<Leaf> leaves,
    boolean isPartitioned,
    boolean hasFullIdentity) {
  private static final String PRIVILEGE_QUERY =
      """
      SELECT FROM pg_class WHERE oid = ANY (?::oid[]) AND (row_security_active(oid)
        OR NOT has_table_privilege(oid, 'SELECT') OR NOT has_schema_privilege(relnamespace, 'USAGE'))
      """;

  /** {@code fileNode} changes when the relation is truncated or rewritten. */
  public record Leaf(long oid, String name, long fileNode) {}

  /** Returns whether the role may read every row. Unlike a query of them, this takes no lock. */
  public boolean isReadable(Connection connection) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(PRIVILEGE_QUERY)) {
      statement.setArray(
          1, connection.createArrayOf("int8", leaves.stream().map(Leaf::oid).toArray()));
      return !statement.executeQuery().next();
    }
  }

  /** Returns whether {@code oid} is one of {@link #oids}, or may be a new descendant. */
  public boolean mayInclude(long oid) {
    return oid == rootOid || isPartitioned || oids.size() > 1;
  }

  /** Returns whether a truncation of {@code truncatedOids} leaves no row. */
  public boolean isEmptiedBy(Set<Long> truncatedOids) {
    return (isPartitioned && truncatedOids.contains(rootOid))
        || (!leaves.isEmpty() && leaves.stream().map(Leaf::oid).allMatch(truncatedOids::contains));
  }

  public Set<Long> listFileNodes() {
    return leaves.stream().map(Leaf::fileNode).collect(Collectors.toSet());
  }
}
