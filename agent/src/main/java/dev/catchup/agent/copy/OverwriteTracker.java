package dev.catchup.agent.copy;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.placement.Placement;
import dev.catchup.protocol.v1.ShardExtentProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Shows a shard its overwritten version of a key, for as long as the entry that overwrote it is in
 * the log, and is the last that the copy has applied.
 */
final class OverwriteTracker {
  private final OverwrittenVersions versions;
  private final PlacedRecords records;

  OverwriteTracker(OverwrittenVersions versions, PlacedRecords records) {
    this.versions = versions;
    this.records = records;
  }

  /**
   * Ends the overwrites of {@code key} that no longer hold, and returns those of {@code allHolders}
   * that may be shown the copy's record.
   *
   * @param extents of the shards that have answered
   */
  List<KeyHolder> selectHolders(
      KeyId key,
      List<KeyHolder> allHolders,
      Map<Integer, ShardExtentProto> extents,
      boolean hasFinding) {
    List<Integer> shards = versions.listShards(key);
    if (shards.isEmpty()) {
      return allHolders;
    }
    boolean isRevoked =
        isSuccessorLost(key, allHolders, extents, hasFinding)
            || (!hasFinding
                && (isRewound(allHolders, shards) || isSuccessorUnapplied(key, allHolders)));
    List<KeyHolder> holders = new ArrayList<>(allHolders);
    for (int shard : shards) {
      KeyHolder holder =
          allHolders.stream().filter(other -> other.shard() == shard).findAny().orElse(null);
      if (!isRevoked && holder != null && versions.containsVersion(key, holder)) {
        holders.remove(holder);
        showVersion(key, holder);
      } else if (!isRevoked && holder != null && hasNoNewAppliedEntry(key, holder)) {
        holders.remove(holder);
      } else if (isRevoked || extents.containsKey(shard)) {
        versions.removeVersion(key, shard);
        records.showRecord(shard, key, ABSENT);
      }
    }
    return holders;
  }

  /** Records that the latest entry of {@code holder} is overwritten. */
  void showVersion(KeyId key, KeyHolder holder) {
    versions.addVersion(key, holder);
    records.showRecord(holder.shard(), key, holder.fingerprint());
  }

  /** Of several entries with the record's content, only the last overwrites all other versions. */
  void recordSuccessor(KeyId key, List<KeyHolder> holders, Placement placement) {
    if (!placement.overwritten().isEmpty()) {
      holders.stream()
          .filter(holder -> placement.shards().contains(holder.shard()))
          .max(Comparator.comparingLong(holder -> holder.time().maxMillis()))
          .map(holder -> new OverwrittenVersions.Successor(holder.shard(), holder.position()))
          .ifPresent(successor -> versions.setSuccessor(key, successor));
    }
  }

  /**
   * Returns whether neither the watermark nor the record has reached the entry that overwrote the
   * versions of {@code key}, as after a restore.
   */
  boolean isSuccessorUnapplied(KeyId key, List<KeyHolder> holders) {
    OverwrittenVersions.Successor successor = versions.findSuccessor(key).orElse(null);
    return successor != null
        && holders.stream()
            .filter(holder -> holder.shard() == successor.shard())
            .map(KeyHolder::getAppliedVersion)
            .anyMatch(applied -> applied.position() < successor.position() || isPending(applied))
        && successor.position()
            > records.findStoredWatermark(successor.shard()).orElse(Positions.MAX);
  }

  /** Returns whether both the record and the watermarks are back before the overwrite. */
  private boolean isRewound(List<KeyHolder> holders, List<Integer> overwrittenShards) {
    List<KeyHolder> others =
        holders.stream().filter(holder -> !overwrittenShards.contains(holder.shard())).toList();
    return !others.isEmpty()
        && others.stream().allMatch(this::isPending)
        && holders.stream().anyMatch(KeyHolder::hasMatch);
  }

  private boolean hasNoNewAppliedEntry(KeyId key, KeyHolder holder) {
    KeyHolder applied = holder.getAppliedVersion();
    return isPending(applied) || versions.coversVersion(key, applied);
  }

  private boolean isPending(KeyHolder holder) {
    return !holder.hasMatch()
        && holder.position() > records.findStoredWatermark(holder.shard()).orElse(Positions.MAX);
  }

  /** Returns whether a new history lacks the entry that overwrote the versions of {@code key}. */
  private boolean isSuccessorLost(
      KeyId key,
      List<KeyHolder> holders,
      Map<Integer, ShardExtentProto> extents,
      boolean hasFinding) {
    OverwrittenVersions.Successor successor = versions.findUnverifiedSuccessor(key).orElse(null);
    ShardExtentProto extent = successor == null ? null : extents.get(successor.shard());
    if (successor == null || extent == null) {
      return false;
    }
    versions.setSuccessor(key, successor);
    // A shard forgets a deleted key together with its last entry.
    boolean mayBeForgotten =
        successor.position() <= extent.getHistoryFloor()
            && (hasFinding || records.getFingerprint(key) == ABSENT);
    return !mayBeForgotten
        && holders.stream()
            .noneMatch(
                holder ->
                    holder.shard() == successor.shard()
                        && holder.position() >= successor.position());
  }
}
