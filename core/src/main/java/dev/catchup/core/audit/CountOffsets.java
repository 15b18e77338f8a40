package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.join.cells.CellEvaluator;
import dev.catchup.core.join.cells.CountSample;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.KeyState.Trait;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.KeyId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds by how much the counts of busy joined records differ from the source's at a stored
 * watermark. One read cannot tell a wrong count from one that is ahead or behind, but only the
 * wrong one keeps its offset while the watermark moves. See journal/busy-counts.md.
 */
final class CountOffsets {
  private static final int SAMPLE_COUNT_PER_TIMEOUT = 20;

  /** Bounds the keys that are sampled, and the pending entries that are examined, at one time. */
  private static final int MAX_KEY_COUNT = 1024;

  /** The offset that most samples of one record have. The rest raced with the applier. */
  private static final class Vote {
    private static final int STEADY_SCORE = SAMPLE_COUNT_PER_TIMEOUT / 2;
    private static final int MAX_SCORE = STEADY_SCORE * 3 / 2;
    private static final int MISMATCH_PENALTY = 2;

    /** A stalled applier keeps any offset, so the watermark must pass rows of the group. */
    private static final int MIN_CHANGE_COUNT = 2;

    long offsetHash;
    long expectedHash;
    int score;
    int changeCount;
    int unchangedSampleCount;
    boolean wasIncorrect;
    boolean isSteady;

    /** Of the record of the last sample, if that had {@code offsetHash}; otherwise ABSENT. */
    long fingerprint = Fingerprints.ABSENT;

    void addSample(CountSample sample, long watermark) {
      boolean isProvenExact = sample.offsetHash() == 0 && !sample.hasPendingRows();
      if (score <= 0 || (isProvenExact && offsetHash != 0)) {
        offsetHash = sample.offsetHash();
        expectedHash = sample.expectedHash();
        score = 0;
        changeCount = 0;
        wasIncorrect = false;
      }
      boolean isSame = sample.offsetHash() == offsetHash;
      wasIncorrect |= isSame && sample.correctEnd() <= watermark;
      // A copy that always has the present count is only ahead of its watermark.
      if (isSame && (offsetHash == 0 || wasIncorrect || !sample.isCurrent())) {
        boolean isChanged = sample.expectedHash() != expectedHash;
        expectedHash = sample.expectedHash();
        changeCount += isChanged ? 1 : 0;
        unchangedSampleCount = isChanged ? 0 : unchangedSampleCount + 1;
        score = Math.min(score + 1, MAX_SCORE);
      } else {
        score -= MISMATCH_PENALTY;
      }
      isSteady =
          isProvenExact
              || (score >= STEADY_SCORE && changeCount >= MIN_CHANGE_COUNT)
              || (isOff() && score > 0);
    }

    boolean isOff() {
      return isSteady && offsetHash != 0;
    }

    /** A count that rests is judged as any other cell. */
    boolean mayBeOff() {
      return offsetHash != 0 && score > 0 && unchangedSampleCount < 2 * SAMPLE_COUNT_PER_TIMEOUT;
    }
  }

  private final Map<KeyId, Vote> votes = new LinkedHashMap<>();
  private @Nullable Long lastSampleNanos;
  private long selectionCount;

  /**
   * Returns the keys of which this round needs a sample, if any are due.
   *
   * @param requestedRecords include those of the findings that may be repaired
   */
  List<KeyId> selectKeys(
      CopyModel model, JoinedKeyEvaluator keys, List<StoredRecord> requestedRecords) {
    KeyEvaluator plain = keys.plain();
    long nowNanos = plain.context().arrivalNanos();
    long intervalNanos = plain.policy().gapTimeout().toNanos() / SAMPLE_COUNT_PER_TIMEOUT;
    if ((lastSampleNanos != null && nowNanos - lastSampleNanos < intervalNanos)
        || !canSample(keys.rows(), plain)) {
      return List.of();
    }
    lastSampleNanos = nowNanos;
    Map<KeyId, Vote> previous = new LinkedHashMap<>(votes);
    votes.values().removeIf(vote -> !vote.mayBeOff());
    for (StoredRecord record : requestedRecords) {
      if (votes.size() < MAX_KEY_COUNT
          && findLatestVersion(plain, record.key()).position() > plain.watermark()) {
        votes.putIfAbsent(record.key(), previous.getOrDefault(record.key(), new Vote()));
      }
    }
    addBusyKeys(model, plain);
    votes.keySet().removeIf(key -> model.getState(key).heldFingerprint == Fingerprints.ABSENT);
    return List.copyOf(votes.keySet());
  }

  /** {@code sample} is null if the record has none. */
  void addSample(Deviation key, @Nullable CountSample sample, long watermark) {
    Vote vote = votes.get(key.key);
    if (vote != null && sample != null) {
      vote.addSample(sample, watermark);
      vote.fingerprint =
          sample.offsetHash() == vote.offsetHash ? key.heldFingerprint : Fingerprints.ABSENT;
    } else {
      votes.remove(key.key);
    }
  }

  /** Adds what the samples show to {@code state}, which is that of {@code key} in this round. */
  KeyState addTraitsTo(KeyState state, Deviation key) {
    Vote vote = votes.isEmpty() ? null : votes.get(key.key);
    if (vote == null
        || !vote.isSteady
        || state.isAbsent()
        || vote.fingerprint != key.heldFingerprint) {
      return state;
    }
    CellJudgement judgement = key.getJudgement();
    boolean hasOnlyWrongCounts = judgement != null && judgement.verdict().hasOnlyWrongCounts();
    return state.addTraits(
        Trait.EXACT_COUNT.getMaskIf(!vote.isOff())
            | Trait.OFFSET_COUNT.getMaskIf(vote.isOff() && hasOnlyWrongCounts));
  }

  /** Returns a key whose count has a steady offset, or null. */
  @Nullable KeyId findOffsetKey() {
    for (Map.Entry<KeyId, Vote> vote : votes.entrySet()) {
      if (vote.getValue().isOff()) {
        return vote.getKey();
      }
    }
    return null;
  }

  /** Pending rows can hide an offset only in a record that has them, so those are examined. */
  private void addBusyKeys(CopyModel model, KeyEvaluator plain) {
    SourceShard derived = plain.source();
    ChangeHistory history = derived.getHistory();
    long firstEntry = history.findIndexAbove(plain.watermark());
    long stride = 1 + (history.getEndIndex() - firstEntry) / MAX_KEY_COUNT;
    long minCommitNanos = plain.context().arrivalNanos() - plain.policy().gapTimeout().toNanos();
    for (long entry = firstEntry + selectionCount++ % stride;
        entry < history.getEndIndex() && votes.size() < MAX_KEY_COUNT;
        entry += stride) {
      long previousEntry = history.getPreviousIndex(entry);
      KeyId key = history.getKey(entry);
      if (previousEntry >= history.getFirstIndex()
          && derived.getCommitNanos(previousEntry) - minCommitNanos > 0
          && !votes.containsKey(key)
          && model.getState(key).heldFingerprint != findDueFingerprint(plain, key)) {
        votes.put(key, new Vote());
      }
    }
  }

  private static boolean canSample(JoinedRows rows, KeyEvaluator plain) {
    return CellEvaluator.findFloor(rows, plain.source()) <= plain.watermark()
        && rows.getTree().nodes().stream().anyMatch(node -> node.kind() == JoinNode.Kind.COUNT);
  }

  private static long findDueFingerprint(KeyEvaluator plain, KeyId key) {
    return plain
        .source()
        .findVersionAsOf(
            findLatestVersion(plain, key), plain.policy().projection(), plain.watermark())
        .fingerprint();
  }

  private static SourceVersion findLatestVersion(KeyEvaluator plain, KeyId key) {
    return plain.source().getLatestVersion(key, plain.policy().projection());
  }
}
