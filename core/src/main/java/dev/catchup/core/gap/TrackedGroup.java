package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a gap table knows of one group besides its rows. Not thread-safe. */
final class TrackedGroup {
  /**
   * Stands for every key that is not correct through the end of {@code summary}.
   *
   * @param maxFirstPosition a log that begins above it may not name some of those keys
   */
  record Unlisted(GapGroup summary, long maxFirstPosition) {
    long getPosition() {
      return summary.toPosition();
    }
  }

  /** The group has every key, or has read it repaired, that this table had after so many joins. */
  record Version(long holderId, long addedCount) {
    static final Version NONE = new Version(FindingKeys.NO_HOLDER, 0);

    boolean includes(Version other) {
      return holderId != FindingKeys.NO_HOLDER
          && holderId == other.holderId
          && other.addedCount > 0
          && addedCount >= other.addedCount;
    }
  }

  final long id;
  Version version;

  /** As the file had it; the group may grow before the leader offers its finding. */
  Version savedVersion = Version.NONE;

  @Nullable Unlisted unlisted;
  boolean wasWidened;

  /** See {@link dev.catchup.core.finding.KeyOrigin#configurationId}; 0 until it is first listed. */
  long configurationId;

  /**
   * Keeps the range over the entries of keys that a snapshot has dated later than the finding did.
   */
  long maxFromPosition = Positions.MAX;

  boolean isConfirmedByTimeout = true;

  /** See {@link FindingKeys#hasUnverifiedKey}. */
  boolean hasUnverifiedKey;

  @Nullable FindingMetadata metadata;
  List<Long> successorIds = List.of();

  TrackedGroup(long id, long tableId) {
    this.id = id;
    version = new Version(tableId, 0);
  }

  long getHolderId() {
    return unlisted == null ? version.holderId() : FindingKeys.NO_HOLDER;
  }

  void recordJoins(long tableId, long keyCount) {
    version = new Version(tableId, version.addedCount() + keyCount);
  }

  void addSuccessor(long groupId) {
    successorIds = Stream.concat(successorIds.stream(), Stream.of(groupId)).distinct().toList();
  }

  /** Records that {@code row} joins as one of the unlisted keys. */
  void recordUnlistedKey(TrackedKey row) {
    if (row.state().hasTrait(KeyState.Trait.INEXACT_POSITION)
        && row.state().kind() != GapKind.UNEXPECTED) {
      maxFromPosition =
          Math.min(maxFromPosition, requireNonNull(unlisted).summary().fromPosition());
    }
  }

  /** Adds the keys that are not correct through the end of {@code summary}. */
  void widen(GapGroup summary, long maxFirstPosition) {
    wasWidened = true;
    unlisted =
        unlisted == null
            ? new Unlisted(summary, maxFirstPosition)
            : new Unlisted(
                summary.extendRange(
                    unlisted.summary(),
                    Math.max(summary.recordCount(), unlisted.summary().recordCount())),
                Math.min(maxFirstPosition, unlisted.maxFirstPosition()));
  }

  /** Keeps notes that the monitors have lost, so that the next report returns them. */
  void mergeMetadata(FindingMetadata other) {
    if (other.equals(metadata)) {
      return;
    }
    metadata =
        metadata == null || metadata.id() != other.id()
            ? other
            : new FindingMetadata(
                other.id(),
                other.firstSeenMillis(),
                Annotation.mergeNotes(other.notes(), metadata.notes()));
  }

  /** Returns the group, given the summary of its rows, or null if it has no key. */
  @Nullable GapGroup describeGroup(@Nullable GapGroup rows) {
    GapGroup all = rows;
    if (unlisted != null) {
      GapGroup rest = unlisted.summary();
      all =
          rows == null
              ? rest
              : rows.extendRange(rest, Math.max(rows.recordCount(), rest.recordCount()));
    }
    if (all != null && all.fromPosition() > maxFromPosition) {
      all = all.withRange(maxFromPosition, all.toPosition());
    }
    return all == null ? null : all.withId(id, version.addedCount());
  }
}
