package dev.catchup.agent.source;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.catchup.config.store.ServerGroup;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.FloatRounding;
import dev.catchup.projection.Projection;
import dev.catchup.projection.StorageEffects;
import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.FieldStorage;
import dev.catchup.spi.source.AlternativeLookup;
import dev.catchup.spi.source.DocumentLookup;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SurplusRowLookup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells damage from records that one view stores in another form; see {@link AlternativeLookup} and
 * {@link StorageEffects}. It sees a round's result before the copy agent does, so such a record
 * never becomes a gap. It blocks, and is thread-safe.
 */
final class AlternativeCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(AlternativeCheck.class);

  /** The source is asked for at most this many keys in each {@code CHECK_INTERVAL}. */
  private static final int MAX_SAMPLE_COUNT = 4;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  private static final int MAX_OUTCOME_COUNT = 4096;

  /** A shard, the columns of its copy, and the highest position that has been verified in it. */
  private record Target(ShardHandle shard, List<FieldStorage> fields, long verifiedPosition) {
    Subject createSubject(KeyState state) {
      return new Subject(state.held(), state.position(), verifiedPosition >= state.position());
    }
  }

  private record LatestWrite(ByteString key, long position) {}

  private record Subject(StoredRecord held, long position, boolean wasVerified) {}

  /** The {@code problem} is null if the record matches no alternative document. */
  private record Outcome(@Nullable Problem problem) {}

  private final Cache<Subject, Outcome> outcomes =
      CacheBuilder.newBuilder().maximumSize(MAX_OUTCOME_COUNT).build();

  /** By shard, the progress with the highest verified position in the present history. */
  private final Map<ShardId, Progress> verifiedByShard = new ConcurrentHashMap<>();

  private final ServerGroup servers;
  private final Projection projection;
  private final int projectionIndex;
  private final long hashSeed;
  private final SurplusRowCheck surplusRows;
  private final SystematicFormCheck systematicForms;
  private int remainingSampleCount;
  private long refillNanos = System.nanoTime();
  private @Nullable Problem problem;

  AlternativeCheck(ServerGroup servers, Projection projection, int projectionIndex, long hashSeed) {
    this.servers = servers;
    this.projection = projection;
    this.projectionIndex = projectionIndex;
    this.hashSeed = hashSeed;
    surplusRows = new SurplusRowCheck(projection, projectionIndex, hashSeed);
    systematicForms = new SystematicFormCheck(projection, projectionIndex, hashSeed);
  }

  /** Does not block. */
  void recordProgress(ShardId shard, Progress progress) {
    verifiedByShard.merge(
        shard,
        progress,
        (known, next) ->
            known.historyId().equals(next.historyId())
                    && known.verifiedPosition() >= next.verifiedPosition()
                ? known
                : next);
  }

  /** Returns the states whose records may have another form. It does not block. */
  Predicate<KeyState> selectCandidates(ShardId shard) {
    return servers.getSource(shard.number()) instanceof SurplusRowLookup lookup
        ? state -> isUnexplained(state) || surplusRows.isCandidate(lookup, state)
        : AlternativeCheck::isUnexplained;
  }

  /**
   * Returns a replacement for {@code evaluation} if its keys, or recent ones of the view, show
   * another form. An unexplained key is then undecidable until it is known to have no such form.
   */
  Optional<SourceMessage> reviseEvaluation(
      ShardHandle shard, Evaluation evaluation, List<FieldStorage> fields) {
    KeyReport keys = evaluation.keys();
    Predicate<KeyState> isCandidate = selectCandidates(shard.getId());
    List<KeyState> unexplainedStates = keys.states().stream().filter(isCandidate).toList();
    Progress verified = verifiedByShard.get(shard.getId());
    Target target =
        new Target(shard, fields, verified == null ? Positions.NONE : verified.verifiedPosition());
    Problem found = unexplainedStates.isEmpty() ? null : findProblem(target, unexplainedStates);
    Predicate<KeyState> mayHaveOtherForm =
        state -> isCandidate.test(state) && !new Outcome(null).equals(getOutcome(target, state));
    if (found == null || unexplainedStates.stream().noneMatch(mayHaveOtherForm)) {
      return Optional.empty();
    }
    return Optional.of(UndecidableKeys.markKeys(evaluation, mayHaveOtherForm, found));
  }

  private synchronized @Nullable Problem findProblem(Target target, List<KeyState> states) {
    if (System.nanoTime() - refillNanos >= 0) {
      remainingSampleCount = MAX_SAMPLE_COUNT;
    }
    // The version that the copy holds is known only for a key without a later write.
    List<KeyState> samples =
        states.stream()
            .filter(state -> getOutcome(target, state) == null)
            .sorted(
                Comparator.comparing(AlternativeCheck::hasLaterWrite)
                    .thenComparing(state -> !isUnexplained(state)))
            .limit(remainingSampleCount)
            .toList();
    if (!samples.isEmpty()) {
      checkSamples(target, samples);
      if (remainingSampleCount == MAX_SAMPLE_COUNT) {
        refillNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
      }
      remainingSampleCount -= samples.size();
    }
    return states.stream()
        .map(state -> getOutcome(target, state))
        .flatMap(outcome -> Stream.ofNullable(outcome == null ? null : outcome.problem()))
        .findFirst()
        .orElse(problem);
  }

  private void checkSamples(Target target, List<KeyState> samples) {
    try {
      Problem firstFound = null;
      for (KeyState sample : samples) {
        Problem found = compareRecord(target, sample);
        if (found != null || !hasLaterWrite(sample)) {
          outcomes.put(target.createSubject(sample), new Outcome(found));
        }
        firstFound = firstFound == null ? found : firstFound;
      }
      if (firstFound != null || !hasLaterWrite(samples.getFirst())) {
        problem = firstFound;
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot read a differing record of shard {}: {}", target.shard().getId(), e.getMessage());
    }
  }

  private @Nullable Outcome getOutcome(Target target, KeyState state) {
    return outcomes.getIfPresent(target.createSubject(state));
  }

  /** An extra row that equals no version of its deleted key may be the marker of that delete. */
  static boolean isUnexplained(KeyState state) {
    return state.type() == KeyState.Type.INCORRECT
        && (state.kind() == GapKind.CORRUPT
            || (state.kind() == GapKind.UNEXPECTED
                && !state.hasTrait(KeyState.Trait.OLDER_VERSION)
                && !state.hasTrait(KeyState.Trait.INEXACT_POSITION)));
  }

  private @Nullable Problem compareRecord(Target target, KeyState state) throws IOException {
    LatestWrite latest = target.shard().call(shard -> findLatestWrite(shard, state)).orElse(null);
    ShardId shardId = target.shard().getId();
    SurplusRowLookup surplusLookup =
        !isUnexplained(state)
                && servers.getSource(shardId.number()) instanceof SurplusRowLookup lookup
            ? lookup
            : null;
    if (latest == null) {
      // A copy that was verified without the row has gained it since.
      return surplusLookup == null || target.verifiedPosition() > state.position()
          ? null
          : surplusRows
              .explainUnwrittenKey(surplusLookup, shardId)
              .map(explanation -> new Problem(Reason.CONFIGURATION_MISMATCH, explanation))
              .orElse(null);
    }
    byte[] key = latest.key().toByteArray();
    long fingerprint = state.held().fingerprint();
    for (long position : LongStream.of(state.position(), latest.position()).distinct().toArray()) {
      Optional<String> explanation = findAlternative(target, key, position, fingerprint);
      if (surplusLookup != null) {
        long verifiedPosition = target.verifiedPosition();
        if (explanation.isPresent()
            && (verifiedPosition >= position
                || surplusRows.removesMarkedRows(
                    surplusLookup, target.shard(), position, verifiedPosition))) {
          return null;
        }
      } else if (explanation.isEmpty()) {
        explanation = findStorageEffect(target, key, position, fingerprint);
      }
      if (explanation.isPresent()) {
        return new Problem(
            Reason.CONFIGURATION_MISMATCH,
            "for the key '%s', %s".formatted(KeyNames.formatKey(key), explanation.get()));
      }
    }
    return null;
  }

  private Optional<LatestWrite> findLatestWrite(ShardState shard, KeyState state) {
    return shard
        .findRecords()
        .filter(records -> records.isProjectionBuilt(projectionIndex))
        .flatMap(records -> Optional.ofNullable(records.findKeyBytes(state.getKey())))
        .map(
            key ->
                new LatestWrite(
                    ByteString.copyFrom(key),
                    shard
                        .getRecords()
                        .getLatestVersion(state.getKey(), projectionIndex)
                        .position()));
  }

  private Optional<String> findAlternative(
      Target target, byte[] key, long position, long fingerprint) throws IOException {
    ShardId shard = target.shard().getId();
    Source source = servers.getSource(shard.number());
    List<AlternativeDocument> alternatives = new ArrayList<>();
    if (source instanceof AlternativeLookup lookup) {
      alternatives.addAll(
          lookup.readAlternativeDocuments(shard, position, projection.distinguishesJsonNull()));
    }
    if (source instanceof DocumentLookup lookup
        && projection.fields().stream().anyMatch(FieldDeclaration::isSinglePrecision)) {
      lookup
          .readDocument(shard, key, position)
          .flatMap(FloatRounding::roundTwice)
          .ifPresent(
              document ->
                  alternatives.add(
                      new AlternativeDocument(document, FloatRounding.EXPLANATION, true)));
    }
    boolean wasVerified = target.verifiedPosition() >= position;
    for (AlternativeDocument alternative : alternatives) {
      long[] fingerprints =
          new EntryProjector(List.of(projection), hashSeed)
              .projectEntry(position, key, alternative.document(), 0)
              .fingerprints();
      if (fingerprints != null
          && fingerprints[0] == fingerprint
          && !(alternative.isSystematic() && (wasVerified || isRefuted(target, alternative)))) {
        return Optional.of(alternative.explanation());
      }
    }
    return Optional.empty();
  }

  private boolean isRefuted(Target target, AlternativeDocument form) throws IOException {
    return servers.getSource(target.shard().getId().number()) instanceof AlternativeLookup lookup
        && systematicForms.isRefuted(form, lookup, target.shard(), target.verifiedPosition());
  }

  private Optional<String> findStorageEffect(
      Target target, byte[] key, long position, long fingerprint) throws IOException {
    if (target.fields().isEmpty()
        || !(servers.getSource(target.shard().getId().number()) instanceof DocumentLookup lookup)) {
      return Optional.empty();
    }
    StorageEffects effects = new StorageEffects(projection, hashSeed, target.fields());
    return lookup
        .readDocument(target.shard().getId(), key, position)
        .flatMap(
            document ->
                effects.explainRow(
                    document,
                    rowHash ->
                        Fingerprints.computeRowTerm(rowHash, projection.ttl() != null)
                            == fingerprint));
  }

  private static boolean hasLaterWrite(KeyState state) {
    return state.hasTrait(KeyState.Trait.LATER_WRITE);
  }
}
