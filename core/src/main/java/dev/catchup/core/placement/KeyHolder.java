package dev.catchup.core.placement;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A source shard that has, or has recently had, a key.
 *
 * @param position of the key's latest entry in that shard
 * @param fingerprint of that entry
 * @param time of that entry
 * @param matchTime of the latest entry that wrote what the copy holds; null if none is known
 */
public record KeyHolder(
    int shard, long position, long fingerprint, CommitTime time, @Nullable CommitTime matchTime) {
  /** A standby agent's times include its peer's delay. Closer entries need the store's times. */
  public static final long TOLERANCE_MILLIS = 5_000;

  /**
   * Looks up a key for which a copy holds {@code copyFingerprint}.
   *
   * @param clock converts commit times; null if the source's shards are not ordered
   */
  public static Optional<KeyHolder> findHolder(
      int shard,
      SourceShard state,
      int projection,
      KeyId key,
      long copyFingerprint,
      SourceShardCodec.@Nullable ClockReading clock) {
    SourceVersion latest = state.getLatestVersion(key, projection);
    if (!latest.isWritten()) {
      return Optional.empty();
    }
    SourceVersion match = latest;
    while (match.fingerprint() != copyFingerprint && state.hasPreviousVersion(match)) {
      match = state.getReplacedVersion(match.entryIndex(), projection);
    }
    return Optional.of(
        new KeyHolder(
            shard,
            latest.position(),
            latest.fingerprint(),
            findTime(state, latest, clock),
            match.isWritten() && match.fingerprint() == copyFingerprint
                ? findTime(state, match, clock)
                : null));
  }

  /** Returns this holder with the time that the source's store has for its latest entry. */
  public KeyHolder withExactTime(long millis, long copyFingerprint) {
    CommitTime exactTime = new CommitTime(millis, millis);
    return new KeyHolder(
        shard,
        position,
        fingerprint,
        exactTime,
        fingerprint == copyFingerprint ? exactTime : matchTime);
  }

  public boolean hasMatch() {
    return matchTime != null;
  }

  /** Returns whether the latest entry is a delete that also ends other shards' earlier versions. */
  public boolean isOrderedDelete() {
    return !isLive() && isOrdered();
  }

  /** Returns whether the source's shards overwrite each other's keys. */
  public boolean isOrdered() {
    return !time.equals(CommitTime.UNORDERED);
  }

  /** Returns whether the latest entry certainly follows the live version of {@code other}. */
  public boolean followsLiveVersion(KeyHolder other) {
    return other.isLive() && other.time.isBefore(time);
  }

  boolean isLive() {
    return fingerprint != Fingerprints.ABSENT;
  }

  private static CommitTime findTime(
      SourceShard state, SourceVersion version, SourceShardCodec.@Nullable ClockReading clock) {
    if (clock == null) {
      return CommitTime.UNORDERED;
    }
    long millis =
        clock.wallMillis()
            - TimeUnit.NANOSECONDS.toMillis(
                clock.nanos() - state.getCommitNanos(version.entryIndex()));
    // The time of a dropped entry is only an upper bound.
    return new CommitTime(
        state.hasPreviousVersion(version) ? millis - TOLERANCE_MILLIS : Long.MIN_VALUE,
        millis + TOLERANCE_MILLIS);
  }
}
