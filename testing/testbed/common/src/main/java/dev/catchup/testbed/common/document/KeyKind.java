package dev.catchup.testbed.common.document;

/** How the workload uses a key. The first character of a key names its kind, as in "c17-42". */
public enum KeyKind {
  /** Inserted, updated and deleted by the workload. */
  REGULAR('d'),
  /** The most-written key of its shard; a shard has one, with index 0. */
  HOT('h'),
  /** Written once and never again. */
  COLD('c'),
  /** Written once, and deleted only to give a fault a cold delete to drop. */
  COLD_DELETABLE('e'),
  /** Never in the source; created in a copy by a fault. */
  UNEXPECTED('x');

  private final char prefix;

  KeyKind(char prefix) {
    this.prefix = prefix;
  }

  public String createKey(int shard, long index) {
    return prefix + (shard + "-" + index);
  }

  public boolean matchesKey(String key) {
    return !key.isEmpty() && key.charAt(0) == prefix;
  }
}
