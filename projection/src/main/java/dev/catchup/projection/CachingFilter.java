package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;

/**
 * Remembers the results of a {@link DocumentFilter} by the hash of the members that it references.
 * Those usually have few values, such as a state or a tenant. Confined to one thread.
 */
final class CachingFilter {
  private static final int CACHE_SIZE = 1024;

  private final DocumentFilter filter;
  private final ValueHasher hasher;
  private final JsonHasher jsonHasher;

  /** The hash of the members, with the result as its lowest bit; zero if unused. */
  private final long[] entries = new long[CACHE_SIZE];

  CachingFilter(String expression, ValueHasher hasher) {
    this.hasher = hasher;
    filter = new DocumentFilter(expression);
    // A filter tells null from absent, whatever the projection does.
    jsonHasher = new JsonHasher(hasher, false);
  }

  boolean matchesDocument(Node document) {
    long sum = 0;
    for (Node member = document.firstChild; member != null; member = member.nextSibling) {
      if (filter.referencesMember(member.name)) {
        sum += hasher.hashPair(member.nameHash, jsonHasher.hashValue(member));
      }
    }
    long hash = hasher.hashObject(sum);
    int index = (int) hash & (CACHE_SIZE - 1);
    if (entries[index] >>> 1 != hash >>> 1) {
      entries[index] = (hash & ~1L) | (filter.matchesDocument(document) ? 1 : 0);
    }
    return (entries[index] & 1) != 0;
  }
}
