package dev.catchup.core.verdict;

/** The status of a view-shard, declared from the most severe to the least. */
public enum Status {
  MISSING,
  UNKNOWN,
  LAGGING,
  CAUGHT_UP
}
