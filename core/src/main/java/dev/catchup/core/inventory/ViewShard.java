package dev.catchup.core.inventory;

import org.jspecify.annotations.Nullable;

/** One shard of one view: the unit that has a verdict. */
public record ViewShard(String view, int shard) implements Comparable<ViewShard> {
  @Override
  public int compareTo(ViewShard other) {
    int viewOrder = view.compareTo(other.view);
    return viewOrder != 0 ? viewOrder : Integer.compare(shard, other.shard);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ViewShard that && shard == that.shard && view.equals(that.view);
  }

  /** With a record's factor of 31, the shards of views such as replica-a and replica-b collide. */
  @Override
  public int hashCode() {
    return view.hashCode() * 0x9E3779B1 + shard;
  }

  @Override
  public String toString() {
    return view + "/" + shard;
  }
}
