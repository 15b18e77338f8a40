package dev.catchup.core.placement;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where the one record that a copy has for a key is audited. See journal/shared-copies.md.
 *
 * @param shards those that are shown the record; empty if none knows the key
 * @param overwritten those whose latest version is older than what the copy holds from another
 * @param undecided those that have another live version, which may be older or newer than that
 */
public record Placement(
    List<Integer> shards, List<KeyHolder> overwritten, List<KeyHolder> undecided) {
  public static Placement placeRecord(List<KeyHolder> holders) {
    List<KeyHolder> overwritten =
        holders.stream()
            .filter(
                holder ->
                    holder.isLive()
                        && holders.stream().anyMatch(other -> isOverwrittenBy(holder, other)))
            .toList();
    List<KeyHolder> remaining =
        holders.stream().filter(holder -> !overwritten.contains(holder)).toList();
    // A copy that is behind holds a version of the old shard, which the new one would call corrupt.
    List<Integer> shards =
        Stream.<Predicate<KeyHolder>>of(
                holder -> holder.isLive() && holder.hasMatch(),
                KeyHolder::hasMatch,
                KeyHolder::isLive,
                _ -> true)
            .map(condition -> remaining.stream().filter(condition).map(KeyHolder::shard).toList())
            .filter(candidates -> !candidates.isEmpty())
            .findFirst()
            .orElse(List.of());
    List<KeyHolder> undecided =
        remaining.stream()
            .filter(
                holder ->
                    holder.isLive()
                        && !holder.hasMatch()
                        && remaining.stream().anyMatch(other -> mayBeOverwrittenBy(holder, other)))
            .toList();
    return new Placement(shards, overwritten, undecided);
  }

  private static boolean isOverwrittenBy(KeyHolder holder, KeyHolder other) {
    return other.matchTime() != null
        && other.shard() != holder.shard()
        && holder.time().isBefore(other.matchTime());
  }

  /** A delete in one table never stands for a row of another. */
  private static boolean mayBeOverwrittenBy(KeyHolder holder, KeyHolder other) {
    return other.matchTime() != null
        && !other.matchTime().isBefore(holder.time())
        && (other.isLive() || !other.time().equals(CommitTime.UNORDERED));
  }
}
