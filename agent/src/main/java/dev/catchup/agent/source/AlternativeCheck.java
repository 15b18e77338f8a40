package dev.catchup.agent.source;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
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
import java.util.stream.Stream;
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

  private static final int MAX_OUTCOME_COUNT = 4096;

  private record Subject(StoredRecord held, long position) {}

  /** The {@code problem} is null if the record matches no alternative document. */
  private record Outcome(@Nullable Problem problem) {}

  private final Cache<Subject, Outcome> outcomes =
      CacheBuilder.newBuilder().maximumSize(MAX_OUTCOME_COUNT).build();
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

  /**
   * Returns a replacement for {@code evaluation} if its keys, or recent ones of the view, show
   * another form. A corrupt key is then undecidable until it is known to have no such form.
   */
  Optional<SourceMessage> reviseEvaluation(
      int shardNumber, FollowedShard shard, Evaluation evaluation) {
    KeyReport keys = evaluation.keys();
    List<KeyState> corruptStates =
        keys.states().stream().filter(AlternativeCheck::isCorrupt).toList();
    Problem found = corruptStates.isEmpty() ? null : findProblem(shardNumber, shard, corruptStates);
    if (found == null || corruptStates.stream().noneMatch(this::mayHaveOtherForm)) {
      return Optional.empty();
    }
    return Optional.of(UndecidableKeys.markKeys(evaluation, this::mayHaveOtherForm, found));
  }

  private synchronized @Nullable Problem findProblem(
      int shardNumber, FollowedShard shard, List<KeyState> states) {
    if (System.nanoTime() - nextCheckNanos >= 0) {
      // The version that the copy holds is known only for a key without a later write.
      List<KeyState> samples =
          states.stream()
              .filter(state -> getOutcome(state) == null)
              .sorted(Comparator.comparing(AlternativeCheck::hasLaterWrite))
              .limit(MAX_SAMPLE_COUNT)
              .toList();
      if (!samples.isEmpty()) {
        checkSamples(shardNumber, shard, samples);
        nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
      }
    }
    return states.stream()
        .map(this::getOutcome)
        .flatMap(outcome -> Stream.ofNullable(outcome == null ? null : outcome.problem()))
        .findFirst()
        .orElse(problem);
  }

  private void checkSamples(int shardNumber, FollowedShard shard, List<KeyState> samples) {
    try {
      Problem firstFound = null;
      for (KeyState sample : samples) {
        Problem found = compareRecord(shardNumber, shard, sample);
        if (found != null || !hasLaterWrite(sample)) {
          outcomes.put(new Subject(sample.held(), sample.position()), new Outcome(found));
        }
        firstFound = firstFound == null ? found : firstFound;
      }
      if (firstFound != null || !hasLaterWrite(samples.getFirst())) {
        problem = firstFound;
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read a differing record of shard {}: {}", shardNumber, e.getMessage());
    }
  }

  private @Nullable Outcome getOutcome(KeyState state) {
    return outcomes.getIfPresent(new Subject(state.held(), state.position()));
  }

  private boolean mayHaveOtherForm(KeyState state) {
    return isCorrupt(state) && !new Outcome(null).equals(getOutcome(state));
  }

  private static boolean isCorrupt(KeyState state) {
    return state.type() == KeyState.Type.INCORRECT && state.kind() == GapKind.CORRUPT;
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
