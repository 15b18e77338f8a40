package dev.catchup.agent.source;

import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.source.SourceShard;
import dev.catchup.projection.Projection;
import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells damage from records that one view stores in another form; see {@link
 * Source#readAlternativeDocuments}. It sees a round's result before the copy agent does, so such a
 * record never becomes a gap. Thread-safe.
 */
final class AlternativeCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(AlternativeCheck.class);

  /** The source is asked for at most this many keys in each {@code CHECK_INTERVAL}. */
  private static final int MAX_SAMPLE_COUNT = 4;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  private final Source source;
  private final Projection projection;
  private final int projectionIndex;
  private final long hashSeed;
  private long nextCheckNanos = System.nanoTime();
  private @Nullable Problem problem;

  AlternativeCheck(Source source, Projection projection, int projectionIndex, long hashSeed) {
    this.source = source;
    this.projection = projection;
    this.projectionIndex = projectionIndex;
    this.hashSeed = hashSeed;
  }

  /** Returns the problem if {@code states}, or recent ones of the view, show another form. */
  Optional<Problem> findProblem(int shardNumber, FollowedShard shard, List<KeyState> states) {
    // The version that the copy holds is known only for a key without a later write.
    List<KeyState> samples =
        states.stream()
            .filter(state -> state.type() == KeyState.Type.INCORRECT)
            .filter(state -> state.kind() == GapKind.CORRUPT)
            .sorted(Comparator.comparing(AlternativeCheck::hasLaterWrite))
            .limit(MAX_SAMPLE_COUNT)
            .toList();
    return samples.isEmpty() ? Optional.empty() : checkSamples(shardNumber, shard, samples);
  }

  private synchronized Optional<Problem> checkSamples(
      int shardNumber, FollowedShard shard, List<KeyState> samples) {
    if (System.nanoTime() - nextCheckNanos >= 0) {
      try {
        Problem found = null;
        for (int index = 0; found == null && index < samples.size(); index++) {
          found = compareRecord(shardNumber, shard, samples.get(index));
        }
        if (found != null || !hasLaterWrite(samples.getFirst())) {
          problem = found;
        }
      } catch (IOException e) {
        LOGGER.warn("Cannot read a differing record of shard {}: {}", shardNumber, e.getMessage());
      }
      nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
    }
    return Optional.ofNullable(problem);
  }

  private @Nullable Problem compareRecord(int shardNumber, FollowedShard shard, KeyState state)
      throws IOException {
    byte[] key;
    long latestPosition;
    synchronized (shard) {
      SourceShard records = shard.findState().orElse(null);
      key = records == null ? null : records.findKeyBytes(state.getKey());
      if (records == null || key == null) {
        return null;
      }
      latestPosition = records.getLatestVersion(state.getKey(), projectionIndex).position();
    }
    for (long position : LongStream.of(state.position(), latestPosition).distinct().toArray()) {
      for (AlternativeDocument alternative :
          source.readAlternativeDocuments(
              shardNumber, position, projection.distinguishesJsonNull())) {
        long[] fingerprints =
            new EntryProjector(List.of(projection), hashSeed)
                .projectEntry(shardNumber, position, key, alternative.document(), 0)
                .fingerprints();
        if (fingerprints != null && fingerprints[0] == state.held().fingerprint()) {
          return new Problem(
              Reason.CONFIGURATION_MISMATCH,
              "for the key '%s', %s".formatted(KeyNames.formatKey(key), alternative.explanation()));
        }
      }
    }
    return null;
  }

  private static boolean hasLaterWrite(KeyState state) {
    return state.hasTrait(KeyState.Trait.LATER_WRITE);
  }
}
