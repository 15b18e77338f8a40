package dev.catchup.core.verdict;

/** One shard of one view: the unit that has a verdict. */
public record ViewShard(String view, int shard) implements Comparable<ViewShard> {
  @Override
  public int compareTo(ViewShard other) {
    int viewOrder = view.compareTo(other.view);
    return viewOrder != 0 ? viewOrder : Integer.compare(shard, other.shard);
  }

  @Override
  public String toString() {
    return view + "/" + shard;
  }
}
