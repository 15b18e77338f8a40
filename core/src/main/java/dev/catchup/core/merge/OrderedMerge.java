package dev.catchup.core.merge;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.merge.KeyVersions.Version;
import dev.catchup.core.source.CommitOrder;
import dev.catchup.spi.Positions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the copy's one record of a key against the versions of shards that overwrite each other's
 * keys, such as the partitions of a topic. Pure.
 *
 * <p>The record is correct if it matches a version that follows the due version of every shard.
 * Each shard is then given its own last version up to that one. Otherwise the gap belongs to the
 * shard of the last due version, whose round gets the record. See journal/merged-versions.md.
 */
public final class OrderedMerge {
  private record Entry(ShardKey owner, Version version) {
    /**
     * Timestamps need not rise within a shard, so an entry follows whatever its predecessors do.
     */
    boolean isBefore(Entry other) {
      return isBefore(other, _ -> true);
    }

    boolean isBeforeDespiteSkew(Entry other) {
      return isBefore(other, order -> !CommitOrder.mayBeSkewed(version.order(), order));
    }

    private boolean isBefore(Entry other, LongPredicate isCountedOrder) {
      return owner.shard() == other.owner.shard()
          ? version.position() < other.version.position()
          : other.owner.getVersions().stream()
              .takeWhile(earlier -> earlier.position() <= other.version.position())
              .mapToLong(Version::order)
              .filter(isCountedOrder)
              .anyMatch(order -> CommitOrder.isBefore(version.order(), order));
    }
  }

  private final List<ShardKey> shards;
  private final boolean isStored;

  /** The due versions that differ from the record. */
  private final List<Entry> rivals;

  /** The versions from the watermarks on that equal the record. */
  private final List<Entry> matches;

  private final List<Entry> provenMatches;

  private OrderedMerge(List<ShardKey> keys, boolean isStored) {
    // Without a claim, a copy that holds any version is at worst late.
    boolean hasMatch = keys.stream().anyMatch(ShardKey::hasMatch);
    shards =
        keys.stream()
            .map(key -> hasMatch && !key.isClaimed() ? key.withoutWatermark() : key)
            .toList();
    this.isStored = isStored;
    rivals =
        shards.stream()
            .flatMap(key -> Stream.ofNullable(key.findDueVersion()).map(due -> new Entry(key, due)))
            .filter(due -> !due.version().isMatch())
            .toList();
    matches = streamCandidates().filter(entry -> entry.version().isMatch()).toList();
    provenMatches =
        matches.stream()
            .filter(match -> rivals.stream().allMatch(rival -> rival.isBefore(match)))
            .toList();
  }

  /**
   * Returns the input of each of {@code keys}.
   *
   * @param isStored whether the copy has a record
   * @param hasViewMatched until then a superseded version must not count as the first match
   * @param outsideShard gives the shard for a record that no version explains and none is due for.
   *     If that is not among {@code keys}, no input has the record
   */
  public static List<ShardInput> deriveInputs(
      List<ShardKey> keys, boolean isStored, boolean hasViewMatched, IntSupplier outsideShard) {
    OrderedMerge merge = new OrderedMerge(keys, isStored);
    return !merge.provenMatches.isEmpty() || (!isStored && merge.rivals.isEmpty())
        ? merge.deriveCorrectInputs()
        : merge.deriveGapInputs(hasViewMatched, outsideShard);
  }

  private List<ShardInput> deriveCorrectInputs() {
    // The source may only be passing through the absence of a record that the copy has lost.
    boolean mayBeLost =
        !isStored && shards.stream().anyMatch(key -> findLimit(key) != Positions.MAX);
    List<Entry> openEntries = listOpenEntries();
    Predicate<Entry> showsProgress = match -> openEntries.stream().allMatch(match::isBefore);
    return shards.stream()
        .map(
            key -> {
              Version reached = findReachedVersion(key);
              boolean isMatch = reached != null && reached.isMatch();
              return new ShardInput(
                  key.shard(),
                  isMatch ? key.storedFingerprint() : selectOwnVersion(key),
                  key.findValidUntil(findReachedVersion(key, showsProgress)),
                  !mayBeLost && (isMatch || findLimit(key) == Positions.MAX));
            })
        .toList();
  }

  /**
   * Lists the differing versions that the copy may still apply, since an earlier state explains its
   * record too. A later match is correct, but shows no progress until the watermark passes them.
   */
  private List<Entry> listOpenEntries() {
    boolean isInitialMatch = !isStored && rivals.isEmpty();
    return streamCandidates()
        .filter(entry -> !entry.version().isMatch() && !entry.owner().isInferred())
        .filter(entry -> entry.version().position() > entry.owner().watermark())
        .filter(
            entry ->
                isInitialMatch || provenMatches.stream().anyMatch(match -> !entry.isBefore(match)))
        .toList();
  }

  private List<ShardInput> deriveGapInputs(boolean hasViewMatched, IntSupplier outsideShard) {
    Entry due = findLastRival().orElse(null);
    boolean hasMatch = shards.stream().anyMatch(ShardKey::hasMatch);
    boolean isUnordered =
        matches.stream()
            .anyMatch(
                match ->
                    !isSuperseded(match) || rivals.stream().noneMatch(match::isBeforeDespiteSkew));
    ShardKey unknown = isUnordered ? null : findShardOfUnknownVersion(due).orElse(null);
    int gapShard;
    if (unknown != null && isStored) {
      gapShard = unknown.shard();
    } else {
      gapShard = due != null ? due.owner().shard() : outsideShard.getAsInt();
      // The round of another shard would take an absent record for one that is not inserted yet.
      isUnordered |= unknown != null && unknown.shard() != gapShard;
    }
    boolean isUndecidable = isUnordered;
    return shards.stream()
        .map(
            key -> {
              long fingerprint = selectOwnVersion(key);
              if (key.shard() != gapShard) {
                boolean isFalseMatch = fingerprint != ABSENT && !hasMatch && !hasViewMatched;
                fingerprint = isFalseMatch ? Fingerprints.UNORDERED : fingerprint;
              } else if (isUndecidable) {
                fingerprint = Fingerprints.UNORDERED;
              } else {
                boolean isForeign = isStored && hasMatch && !key.hasMatch() && unknown == null;
                fingerprint = isForeign ? Fingerprints.FOREIGN : key.storedFingerprint();
              }
              return new ShardInput(
                  key.shard(), fingerprint, findLimit(key), key.shard() == gapShard);
            })
        .toList();
  }

  /** Prefers a shard whose round would not accept the record, since skew can make orders cyclic. */
  private Optional<Entry> findLastRival() {
    Comparator<Entry> byMatch =
        Comparator.comparing(
            rival -> rival.owner().listCandidates().stream().anyMatch(Version::isMatch));
    return rivals.stream().min(byMatch.thenComparing(this::isSuperseded));
  }

  /** Finds a shard with a version that cannot be compared, and that the copy may rightly hold. */
  private Optional<ShardKey> findShardOfUnknownVersion(@Nullable Entry due) {
    Stream<ShardKey> undecodable =
        streamCandidates()
            .filter(entry -> entry.version().fingerprint() == Fingerprints.UNDECODABLE)
            .filter(entry -> !isSuperseded(entry) || entry.equals(due))
            .map(Entry::owner);
    Stream<ShardKey> unlisted =
        shards.stream()
            .filter(
                key ->
                    key.known().hasPendingEntry()
                        || (key.known().hasUnknownVersions()
                            && !isSuperseded(new Entry(key, key.getVersions().getFirst()))));
    return Stream.concat(undecodable, unlisted).findFirst();
  }

  private boolean isSuperseded(Entry entry) {
    return rivals.stream().anyMatch(rival -> entry.isBefore(rival) && !rival.isBefore(entry));
  }

  /** Returns the shard's last version that is due, or that the record equals or follows. */
  private @Nullable Version findReachedVersion(ShardKey key) {
    return findReachedVersion(key, _ -> true);
  }

  private @Nullable Version findReachedVersion(ShardKey key, Predicate<Entry> isCountedMatch) {
    for (Version version : key.getVersions().reversed()) {
      Entry entry = new Entry(key, version);
      if (version.position() <= key.watermark()
          || (version.isMatch() && !provenMatches.isEmpty() && isCountedMatch.test(entry))
          || provenMatches.stream().filter(isCountedMatch).anyMatch(entry::isBefore)) {
        return version;
      }
    }
    return null;
  }

  private long findLimit(ShardKey key) {
    return key.findValidUntil(findReachedVersion(key));
  }

  private Stream<Entry> streamCandidates() {
    return shards.stream()
        .flatMap(key -> key.listCandidates().stream().map(version -> new Entry(key, version)));
  }

  private long selectOwnVersion(ShardKey key) {
    Version reached = findReachedVersion(key);
    return reached == null
        ? key.selectInitialInput(isStored || !provenMatches.isEmpty())
        : reached.fingerprint();
  }
}
