package dev.catchup.testbed.common.scenario;

/** The five copies of every shard. */
public enum View implements Named {
  REPLICA_A,
  REPLICA_B,
  LISTING,
  PERMISSIONS,
  SEARCH;

  @Override
  public String getName() {
    return Named.super.getName().replace('_', '-');
  }

  public static View fromName(String name) {
    return Named.parseName(View.class, name);
  }
}
