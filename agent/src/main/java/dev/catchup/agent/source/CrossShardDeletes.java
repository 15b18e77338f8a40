package dev.catchup.agent.source;

import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ExpiredCommitTimes;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps each delete that has ended the live version of another shard, as after a key has moved to
 * an added partition. Without it, that version would be absent from a copy that is audited later.
 */
record CrossShardDeletes(Collection<FollowedShard> shards) {
  /** The keys that are looked up while a shard's lock is held. */
  private static final int SLICE_KEY_COUNT = 1024;

  /**
   * Must precede a trim to {@code cutoffNanos}. Returns false while a shard's keys are not read.
   */
  boolean pinDeletes(long cutoffNanos) {
    if (shards.stream()
        .flatMap(shard -> shard.findHeadProblem(Long.MAX_VALUE).stream())
        .anyMatch(problem -> problem.reason() == Reason.REBUILDING)) {
      return false;
    }
    for (FollowedShard shard : shards) {
      List<KeyId> keys = drainDeletes(shard, cutoffNanos);
      while (!keys.isEmpty()) {
        Map<KeyId, Long> writeNanosByKey = new HashMap<>();
        for (FollowedShard other : shards) {
          findLiveKeys(other, keys, writeNanosByKey);
        }
        pinLaterDeletes(shard, writeNanosByKey);
        keys = drainDeletes(shard, cutoffNanos);
      }
    }
    return true;
  }

  private static List<KeyId> drainDeletes(FollowedShard shard, long cutoffNanos) {
    synchronized (shard) {
      return shard
          .findState()
          .map(state -> state.drainExpiringDeletes(cutoffNanos, SLICE_KEY_COUNT))
          .orElse(List.of());
    }
  }

  /**
   * Keeps in {@code writeNanosByKey} an upper bound of the time of each key's newest live version.
   */
  private static void findLiveKeys(
      FollowedShard shard, List<KeyId> keys, Map<KeyId, Long> writeNanosByKey) {
    synchronized (shard) {
      SourceShard state = shard.findState().orElse(null);
      if (state == null) {
        return;
      }
      for (KeyId key : keys) {
        SourceVersion version = state.getLatestVersion(key, 0);
        if (version.isWritten() && !state.isKeyDeleted(key)) {
          writeNanosByKey.merge(
              key,
              ExpiredCommitTimes.findMaxNanos(state, version),
              (first, second) -> first - second > 0 ? first : second);
        }
      }
    }
  }

  /** A delete close to the write is part of the key's move. */
  private static void pinLaterDeletes(FollowedShard shard, Map<KeyId, Long> writeNanosByKey) {
    synchronized (shard) {
      SourceShard state = shard.getState();
      writeNanosByKey.forEach(
          (key, writeNanos) -> {
            SourceVersion version = state.getLatestVersion(key, 0);
            long delayNanos = state.getCommitNanos(version.entryIndex()) - writeNanos;
            if (state.isKeyDeleted(key)
                && state.hasPreviousVersion(version)
                && TimeUnit.NANOSECONDS.toMillis(delayNanos) > KeyHolder.TOLERANCE_MILLIS) {
              state.pinDelete(version.entryIndex());
            }
          });
    }
  }
}
