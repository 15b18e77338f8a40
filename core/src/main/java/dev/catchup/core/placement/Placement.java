package dev.catchup.core.placement;

import dev.catchup.core.digest.Fingerprints;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where the one record that a copy has for a key is audited. See journal/shared-copies.md.
 *
 * @param shards those that are shown the record; empty if none knows the key
 * @param overwritten those whose latest version is older than what the copy holds from another, or
 *     than a delete that it claims to have applied
 * @param undecided those that have another live version, which may be older or newer than that
 */
public record Placement(
    List<Integer> shards, List<KeyHolder> overwritten, List<KeyHolder> undecided) {
  /**
   * Places a record; {@code isClaimed} tells whether the copy's watermark covers a holder's latest
   * entry.
   */
  public static Placement placeRecord(List<KeyHolder> holders, Predicate<KeyHolder> isClaimed) {
    List<CommitTime> deleteTimes =
        holders.stream()
            .filter(KeyHolder::isOrderedDelete)
            .filter(isClaimed)
            .map(KeyHolder::time)
            .toList();
    List<KeyHolder> overwritten =
        holders.stream()
            .filter(
                holder ->
                    holder.isLive()
                        && (holders.stream().anyMatch(other -> isOverwrittenBy(holder, other))
                            || deleteTimes.stream().anyMatch(holder.time()::isBefore)))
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
                        && (holder.hasMatch()
                            ? deleteTimes.stream().anyMatch(time -> !time.isBefore(holder.time()))
                            : remaining.stream()
                                .anyMatch(other -> mayBeOverwrittenBy(holder, other))))
            .toList();
    return new Placement(shards, overwritten, undecided);
  }

  /**
   * Returns each holder as of the version that the copy has reached, since an unapplied entry says
   * nothing about its record. A holder stays whole if the record follows all of its entries.
   */
  public static List<KeyHolder> selectAppliedVersions(List<KeyHolder> holders) {
    return holders.stream()
        .map(
            holder ->
                holders.stream().anyMatch(other -> isOverwrittenBy(holder, other))
                    ? holder
                    : holder.getAppliedVersion())
        .toList();
  }

  /**
   * Returns the holders of a stored record. If no version explains its content, an undecodable one
   * may have written it, and so counts as a match.
   */
  public static List<KeyHolder> matchUndecodableVersions(List<KeyHolder> holders) {
    if (holders.stream().anyMatch(KeyHolder::hasMatch)) {
      return holders;
    }
    return holders.stream()
        .map(
            holder ->
                holder.isOrdered() && holder.fingerprint() == Fingerprints.UNDECODABLE
                    ? new KeyHolder(
                        holder.shard(),
                        holder.position(),
                        holder.fingerprint(),
                        holder.time(),
                        holder.time())
                    : holder)
        .toList();
  }

  /**
   * Keeps the record in {@code findingShards} while it only changes shards without a repair: if a
   * skipped delete overwrites their versions, or the record precedes their own skipped delete.
   */
  public Placement retainFindings(List<KeyHolder> holders, List<Integer> findingShards) {
    if (findingShards.isEmpty()) {
      return this;
    }
    List<CommitTime> matchTimes =
        holders.stream()
            .filter(holder -> shards.contains(holder.shard()))
            .flatMap(holder -> Stream.ofNullable(holder.matchTime()))
            .toList();
    List<KeyHolder> retained =
        holders.stream()
            .filter(
                holder ->
                    findingShards.contains(holder.shard()) && !shards.contains(holder.shard()))
            .filter(
                holder ->
                    overwritten.contains(holder)
                        ? matchTimes.isEmpty()
                        : holder.isOrderedDelete()
                            && matchTimes.stream().anyMatch(time -> time.isBefore(holder.time())))
            .toList();
    return new Placement(
        Stream.concat(shards.stream(), retained.stream().map(KeyHolder::shard)).toList(),
        overwritten.stream().filter(holder -> !retained.contains(holder)).toList(),
        undecided);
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
