package dev.catchup.agent.source;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardRule;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks a copy's {@link ShardRule} against the shard of each record of its view. A key in another
 * shard would be absent in one shard of the copy and unexpected in another. Thread-safe.
 */
final class ShardRuleCheck {
  /** The progress in one shard. Used under the lock of that shard. */
  private final class ShardCheck {
    private final int shard;
    private WeakReference<SourceShard> checkedState = new WeakReference<>(null);
    private long layoutVersion;
    private long nextEntry;
    private @Nullable KeyId misplacedKey;

    ShardCheck(int shard) {
      this.shard = shard;
    }

    /** Scans the index once, and then only the new entries. */
    byte @Nullable [] findMisplacedKey(SourceShard state) {
      ChangeHistory history = state.getHistory();
      if (!state.equals(checkedState.get())
          || layoutVersion != state.getLayoutVersion()
          || (misplacedKey == null
              ? nextEntry < history.getFirstIndex()
              : !isMisplaced(state, misplacedKey))) {
        checkedState = new WeakReference<>(state);
        layoutVersion = state.getLayoutVersion();
        misplacedKey = null;
        state.scanRecordsAsOf(
            Positions.MAX, projection, new KeyVisitor(key -> checkKey(state, key)));
      } else {
        for (long entry = nextEntry;
            misplacedKey == null && entry < history.getEndIndex();
            entry++) {
          checkKey(state, new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry)));
        }
      }
      nextEntry = history.getEndIndex();
      return misplacedKey == null ? null : state.findKeyBytes(misplacedKey);
    }

    private void checkKey(SourceShard state, KeyId key) {
      if (misplacedKey == null && isMisplaced(state, key)) {
        misplacedKey = key;
      }
    }

    private boolean isMisplaced(SourceShard state, KeyId key) {
      byte[] name = state.findKeyBytes(key);
      return name != null
          && state.getLatestVersion(key, projection).fingerprint() != Fingerprints.ABSENT
          && rule.computeShard(name) != shard;
    }
  }

  private record KeyVisitor(Consumer<KeyId> consumer) implements RecordVisitor {
    @Override
    public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
      consumer.accept(new KeyId(keyHigh, keyLow));
    }

    @Override
    public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {}
  }

  /** The messages of one request share a result. */
  private static final long MAX_RESULT_AGE_NANOS = Duration.ofMillis(50).toNanos();

  private final ShardRule rule;
  private final int projection;
  private final Map<FollowedShard, ShardCheck> checks = new LinkedHashMap<>();
  private Optional<Problem> result = Optional.empty();
  private long resultNanos = System.nanoTime() - MAX_RESULT_AGE_NANOS;

  ShardRuleCheck(ShardRule rule, int projection, Map<Integer, FollowedShard> shards) {
    this.rule = rule;
    this.projection = projection;
    new TreeMap<>(shards).forEach((number, shard) -> checks.put(shard, new ShardCheck(number)));
  }

  synchronized Optional<Problem> findProblem() {
    if (System.nanoTime() - resultNanos >= MAX_RESULT_AGE_NANOS) {
      result =
          checks.entrySet().stream()
              .flatMap(entry -> checkShard(entry.getKey(), entry.getValue()).stream())
              .min(
                  Comparator.comparing(
                      problem -> problem.reason() != Reason.CONFIGURATION_MISMATCH));
      resultNanos = System.nanoTime();
    }
    return result;
  }

  private Optional<Problem> checkShard(FollowedShard shard, ShardCheck check) {
    synchronized (shard) {
      if (shard.findResumePoint().isEmpty() || !shard.getState().isProjectionBuilt(projection)) {
        return shard
            .findFailure()
            .or(
                () ->
                    Optional.of(
                        new Problem(
                            Reason.REBUILDING,
                            "it has yet to read the keys of shard " + check.shard)));
      }
      return Optional.ofNullable(check.findMisplacedKey(shard.getState()))
          .map(
              key ->
                  new Problem(
                      Reason.CONFIGURATION_MISMATCH,
                      "the source has the key '%s' in shard %d, but the copy assumes shard %d from %s"
                          .formatted(
                              KeyNames.formatKey(key),
                              check.shard,
                              rule.computeShard(key),
                              rule.describeRule())));
    }
  }
}
