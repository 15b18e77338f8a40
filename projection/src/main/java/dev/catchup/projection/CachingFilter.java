package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the results of a {@link DocumentFilter} by the hash of the members that it references.
 * Those usually have few values, such as a state or a tenant. Confined to one thread.
 */
final class CachingFilter {
  private static final int CACHE_SIZE = 1024;

  private final DocumentFilter filter;
  private final ValueHasher hasher;
  private final JsonHasher jsonHasher;
  private final long @Nullable [] referencedNameHashes;

  /** The hash of the members, with the result as its lowest bit; zero if unused. */
  private final long[] entries = new long[CACHE_SIZE];

  CachingFilter(String expression, ValueHasher hasher) {
    this.hasher = hasher;
    filter = new DocumentFilter(expression);
    Set<String> names = filter.getReferencedNames();
    referencedNameHashes =
        names == null ? null : names.stream().mapToLong(hasher::hashName).toArray();
    // A filter tells null from absent, whatever the projection does.
    jsonHasher = new JsonHasher(hasher, false);
  }

  boolean matchesDocument(Node document) {
    long hash = hashReferencedMembers(document);
    int index = (int) hash & (CACHE_SIZE - 1);
    if (entries[index] >>> 1 != hash >>> 1) {
      entries[index] = (hash & ~1L) | (filter.matchesDocument(document) ? 1 : 0);
    }
    return (entries[index] & 1) != 0;
  }

  private long hashReferencedMembers(Node document) {
    if (referencedNameHashes == null) {
      return jsonHasher.hashValue(document);
    }
    long sum = 0;
    for (long nameHash : referencedNameHashes) {
      Node member = document.findMember(nameHash);
      sum += member == null ? 0 : hasher.hashPair(nameHash, jsonHasher.hashValue(member));
    }
    return hasher.hashObject(sum);
  }
}
