package dev.catchup.spi;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * One row as a hash for each field, from which two agents tell which fields differ without
 * exchanging contents.
 *
 * @param hashesByName the declared fields that the row has, whose hashes add up to the row hash; in
 *     a view of whole documents, the top-level members
 * @param uncomparedNames the members or columns of the row that the view does not compare
 */
public record RowFields(Map<String, Long> hashesByName, Set<String> uncomparedNames) {
  public RowFields {
    hashesByName = Map.copyOf(hashesByName);
    uncomparedNames = Set.copyOf(uncomparedNames);
  }

  /** Adds a field that the connector hashed itself. A {@code hash} of 0 means that it is absent. */
  public RowFields withField(String name, long hash) {
    Map<String, Long> hashes = new HashMap<>(hashesByName);
    if (hash != 0) {
      hashes.merge(name, hash, Long::sum);
    }
    return new RowFields(hashes, uncomparedNames);
  }
}
