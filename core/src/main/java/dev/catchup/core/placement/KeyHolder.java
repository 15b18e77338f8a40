package dev.catchup.core.placement;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.source.ExpiredCommitTimes;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.Positions;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A source shard that has, or has recently had, a key.
 *
 * @param position of the key's latest entry in that shard
 * @param fingerprint of that entry
 * @param time of that entry
 * @param matchTime of the latest entry that wrote what the copy holds; null if none is known
 * @param backlog null unless the copy may have stopped at an earlier entry of the key
 */
public record KeyHolder(
    int shard,
    long position,
    long fingerprint,
    CommitTime time,
    @Nullable CommitTime matchTime,
    @Nullable Backlog backlog) {
  /**
   * Where a copy is among a shard's entries of one key.
   *
   * @param applied the holder as of the last entry that the watermark covers or the record may be
   *     from; without such an entry, as of the first
   * @param nextPosition of the key's entry after {@code applied}
   */
  public record Backlog(KeyHolder applied, long nextPosition) {}

  /** A standby agent's times include its peer's delay. Closer entries need the store's times. */
  public static final long TOLERANCE_MILLIS = 5_000;

  /** Creates a holder without a backlog. */
  public KeyHolder(
      int shard, long position, long fingerprint, CommitTime time, @Nullable CommitTime matchTime) {
    this(shard, position, fingerprint, time, matchTime, null);
  }

  /**
   * Looks up the key of a copy's {@code record}.
   *
   * @param watermark the copy's stored one, or {@code Positions.MAX}
   * @param clock converts commit times; null if the source's shards are not ordered
   */
  public static Optional<KeyHolder> findHolder(
      int shard,
      SourceShard state,
      int projection,
      StoredRecord record,
      long watermark,
      SourceShardCodec.@Nullable ClockReading clock) {
    long copyFingerprint = record.fingerprint();
    SourceVersion latest = state.getLatestVersion(record.key(), projection);
    if (!latest.isWritten()) {
      return Optional.empty();
    }
    SourceVersion match = latest;
    while (match.fingerprint() != copyFingerprint && state.hasPreviousVersion(match)) {
      match = state.getReplacedVersion(match.entryIndex(), projection);
    }
    CommitTime matchTime =
        match.isWritten() && match.fingerprint() == copyFingerprint
            ? findTime(state, match, clock)
            : null;
    SourceVersion applied = latest;
    long nextPosition = Positions.NONE;
    while (clock != null
        && applied.position() > Math.max(watermark, match.position())
        && !applied.isUndecodable()) {
      SourceVersion previous = state.getReplacedVersion(applied.entryIndex(), projection);
      if (!previous.isWritten()) {
        break;
      }
      nextPosition = applied.position();
      applied = previous;
    }
    Backlog backlog =
        nextPosition == Positions.NONE
            ? null
            : new Backlog(
                new KeyHolder(
                    shard,
                    applied.position(),
                    applied.fingerprint(),
                    findTime(state, applied, clock),
                    matchTime),
                nextPosition);
    CommitTime time = findTime(state, latest, clock);
    return Optional.of(
        new KeyHolder(shard, latest.position(), latest.fingerprint(), time, matchTime, backlog));
  }

  /** Returns this holder without the entries of its backlog. */
  public KeyHolder getAppliedVersion() {
    return backlog == null ? this : backlog.applied();
  }

  /** Returns this holder with the time that the source's store has for its latest entry. */
  public KeyHolder withExactTime(long millis, long copyFingerprint) {
    return withTimes(_ -> new CommitTime(millis, millis), copyFingerprint);
  }

  /** Returns this holder with the {@code times} of its latest and its applied version. */
  public KeyHolder withTimes(Function<KeyHolder, CommitTime> times, long copyFingerprint) {
    CommitTime newTime = times.apply(this);
    if (backlog == null) {
      return new KeyHolder(
          shard,
          position,
          fingerprint,
          newTime,
          fingerprint == copyFingerprint ? newTime : matchTime);
    }
    KeyHolder applied = backlog.applied().withTimes(times, copyFingerprint);
    Backlog newBacklog = new Backlog(applied, backlog.nextPosition());
    return new KeyHolder(shard, position, fingerprint, newTime, applied.matchTime(), newBacklog);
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
    long millis = convertToMillis(ExpiredCommitTimes.findMaxNanos(state, version), clock);
    return new CommitTime(
        state.hasPreviousVersion(version)
            ? millis - TOLERANCE_MILLIS
            : findMinMillis(state, version, clock),
        millis + TOLERANCE_MILLIS);
  }

  private static long findMinMillis(
      SourceShard state, SourceVersion dropped, SourceShardCodec.ClockReading clock) {
    OptionalLong nanos = ExpiredCommitTimes.findMinNanos(state, dropped.entryIndex());
    return nanos.isPresent()
        ? convertToMillis(nanos.getAsLong(), clock) - TOLERANCE_MILLIS
        : Long.MIN_VALUE;
  }

  private static long convertToMillis(long nanos, SourceShardCodec.ClockReading clock) {
    return clock.wallMillis() - TimeUnit.NANOSECONDS.toMillis(clock.nanos() - nanos);
  }
}
