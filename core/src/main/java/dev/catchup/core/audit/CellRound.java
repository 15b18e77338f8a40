package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.join.cells.CellEvaluator;
import dev.catchup.core.join.cells.CellVerdict;
import dev.catchup.core.join.cells.CountSample;
import dev.catchup.core.join.cells.CountSampler;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.RecordCells;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.TableRequest;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The step of a joined view's round between narrowing and the evaluation. It judges by their cells
 * the records that equal no version of the derived log from the watermark on.
 */
final class CellRound {
  /** Bounds the time of a round. The other keys of a flood age, and are judged in later rounds. */
  private static final int MAX_KEY_COUNT = 1 << 15;

  private final CopyModel model;
  private final JoinedKeyEvaluator keys;
  private final CellEvaluator cells;
  private final boolean isProven;
  private final Consumer<RoundTask> continuation;
  private final Map<KeyId, Deviation> selected = new LinkedHashMap<>();

  /** The keys whose counts are sampled. */
  private final Set<KeyId> countedKeys = new LinkedHashSet<>();

  private @Nullable CountSampler sampler;

  /** {@code continuation} ends the round. */
  CellRound(
      CopyModel model,
      JoinedKeyEvaluator keys,
      boolean isProven,
      Consumer<RoundTask> continuation) {
    this.model = model;
    this.keys = keys;
    this.isProven = isProven;
    this.continuation = continuation;
    cells = new CellEvaluator(keys.rows(), keys.plain().source());
  }

  /** Asks the copy for cells, or ends the round if none are needed. */
  void beginRound(RoundTask task, TableRequest request, boolean isWatermarkStored) {
    model
        .getStableKeys()
        .invalidateStates(keys.plain().watermark(), keys.plain().context().snapshotNanos());
    DeviationTable deviations = model.getDeviations();
    if (isWatermarkStored) {
      countedKeys.addAll(model.getCountOffsets().selectKeys(model, keys, request.records()));
    }
    task.addLoop(model.getStableKeys().drainRenewableKeys(), this::selectRenewal);
    // These come first, since an overflow is confirmed only through them.
    task.addLoop(
        request.sampledRecords(),
        record ->
            Optional.ofNullable(deviations.findDeviation(record.key())).ifPresent(this::selectKey));
    // Keys beyond the key limit are found anew in each round, and must not displace those that age.
    task.addLoop(
        () -> deviations.getActive().stream().filter(key -> key.isReported).iterator(),
        this::selectKey);
    task.addLoop(
        () -> deviations.getActive().stream().filter(key -> !key.isReported).iterator(),
        this::selectKey);
    task.addLoop(
        selected.values(),
        key -> {
          if (key.heldFingerprint == Fingerprints.ABSENT) {
            judgeRecord(new RecordCells(key.key, List.of()));
          }
        });
    task.addAction(
        () -> {
          selected.values().removeIf(key -> key.heldFingerprint == Fingerprints.ABSENT);
          Set<KeyId> queriedKeys = new LinkedHashSet<>(selected.keySet());
          queriedKeys.addAll(countedKeys);
          if (queriedKeys.isEmpty()) {
            continuation.accept(task);
          } else {
            task.setReply(SourceMessage.Query.createForCells(List.copyOf(queriedKeys)));
          }
        });
  }

  void applyAnswer(RoundTask task, CopyMessage.Answer answer) {
    task.addLoop(
        answer.cells(),
        record -> {
          boolean isCounted = countedKeys.contains(record.key());
          if (isCounted) {
            sampleCounts(record);
          }
          if (!isCounted || selected.containsKey(record.key())) {
            judgeRecord(record);
          }
        });
    task.addAction(() -> continuation.accept(task));
  }

  private void selectRenewal(KeyId id) {
    Deviation key = model.getDeviations().findDeviation(id);
    CellJudgement judgement = key == null ? null : key.getJudgement();
    if (key == null || judgement == null) {
      return;
    }
    if (judgement.head() == keys.plain().context().head()) {
      model.getStableKeys().addRenewableKey(id);
    } else if (model.findValidUntil(key, false) < keys.findThreshold(key)) {
      key.stableState = null;
      selected.put(id, key);
    }
  }

  private void selectKey(Deviation key) {
    // A version that has ended stays valid through its end, so the keys of a fan-out need no
    // lookup.
    boolean isOnlyPending =
        key.getJudgement() == null
            && key.validUntil < Positions.MAX
            && key.validUntil >= keys.findThreshold(key);
    if (!isOnlyPending && key.stableState == null && selected.size() < MAX_KEY_COUNT) {
      model.findValidUntil(key, false);
      keys.renewJudgement(key);
      if (keys.needsJudgement(key)) {
        selected.put(key.key, key);
      }
    }
  }

  private void sampleCounts(RecordCells record) {
    long watermark = keys.plain().watermark();
    // The history may have been trimmed since the query.
    Deviation key = model.getState(record.key());
    boolean isComparable =
        record.computeFingerprint() == key.heldFingerprint
            && CellEvaluator.findFloor(keys.rows(), keys.plain().source()) <= watermark;
    sampler = sampler == null ? new CountSampler(keys.rows(), watermark) : sampler;
    CountSample sample = isComparable ? sampler.sampleCounts(record).orElse(null) : null;
    model.getCountOffsets().addSample(key, sample, watermark);
  }

  private void judgeRecord(RecordCells record) {
    Deviation key = selected.get(record.key());
    if (key == null) {
      throw new IllegalArgumentException(
          "the copy has stated the cells of a key that was not queried");
    }
    long threshold = keys.findThreshold(key);
    CellVerdict verdict;
    if (record.computeFingerprint() == key.heldFingerprint) {
      verdict = cells.evaluateRecord(record, threshold);
    } else if (isProven) {
      // The record has too many cells. In an unproven model, it may only be another record.
      JoinState state = new JoinState(threshold + 1, true, false, null);
      verdict = new CellVerdict(Positions.NONE, state, true, false, false, false, List.of());
    } else {
      return;
    }
    if (verdict.isUndecidable()
        && record.rows().isEmpty() == (key.heldFingerprint == Fingerprints.ABSENT)) {
      boolean isOlderVersion = key.validUntil != Positions.NONE;
      verdict = cells.evaluateAsWhole(record, threshold, isOlderVersion).orElse(verdict);
    }
    if (verdict.readsFormerRows() && verdict.state().unexplainedPosition() <= threshold) {
      model.getStableKeys().addRenewableKey(key.key);
    }
    key.setJudgement(new CellJudgement(verdict, keys.plain().context().head(), threshold));
  }
}
