package dev.catchup.connector.postgresql.table;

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

  /** {@code fileNode} changes when the relation is truncated or rewritten. */
  public record Leaf(long oid, String name, long fileNode) {}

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
