package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.CheckResult;
import dev.catchup.testbed.checker.CheckResult.Distribution;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.Limits;
import dev.catchup.testbed.checker.truth.ViewShardTruth;
import dev.catchup.testbed.common.events.RunEvent.FaultRequested;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** What became of the faults of one view-shard, and the summary over all view-shards. */
final class DetectionLog {
  private static final int MAX_LISTED_FAULTS = 20;
  private static final List<String> FAULT_CLASSES =
      List.of("skip_contiguous", "skip_max_applied", "engine_damage", "bit_flip");

  private final Map<Integer, Outcome> outcomeByFaultId = new HashMap<>();
  private final Map<Integer, Delay> delayByFaultId = new HashMap<>();

  /** A fault with several gaps has the last of their outcomes, in this order. */
  enum Outcome {
    NEVER_FIRED,
    NO_GAP,
    HEALED_BEFORE_DETECTION,
    DETECTED,
    NOT_YET_DUE,
    UNDETECTED
  }

  /** From the damage of one record until a client read its finding. */
  record Delay(long damageTime, long nanos) {
    double convertToSeconds() {
      return Math.round(nanos / 1e6) / 1e3;
    }
  }

  /** {@code delay} is that of the fault's slowest record, if the outcome is DETECTED. */
  record FaultResult(
      FaultRequested request,
      String faultClass,
      Outcome outcome,
      Delay delay,
      boolean overlapsOutage) {}

  DetectionLog(Set<Integer> firedFaultIds) {
    firedFaultIds.forEach(faultId -> outcomeByFaultId.put(faultId, Outcome.NO_GAP));
  }

  void addGap(Gap gap, long detectionTime, boolean isOverdue) {
    Outcome outcome = classifyGap(gap, detectionTime, isOverdue);
    for (int faultId : gap.faultIds()) {
      outcomeByFaultId.merge(
          faultId, outcome, (left, right) -> left.compareTo(right) > 0 ? left : right);
      if (outcome == Outcome.DETECTED) {
        delayByFaultId.merge(
            faultId,
            new Delay(gap.start().earliest(), detectionTime - gap.start().earliest()),
            BinaryOperator.maxBy(Comparator.comparingLong(Delay::nanos)));
      }
    }
  }

  FaultResult getResult(FaultRequested request, ViewShardTruth truth) {
    String faultClass =
        switch (request.kind().toLowerCase(Locale.ROOT)) {
          case "skip_entry", "skip_delete", "skip_key", "crash_after_cursor", "advance_watermark" ->
              truth.isContiguous() ? "skip_contiguous" : "skip_max_applied";
          case "flip_stored_bit" -> "bit_flip";
          default -> "engine_damage";
        };
    Outcome outcome = outcomeByFaultId.getOrDefault(request.faultId(), Outcome.NEVER_FIRED);
    Delay delay = delayByFaultId.getOrDefault(request.faultId(), new Delay(0, 0));
    boolean overlapsOutage =
        outcome == Outcome.DETECTED
            && truth.clockStops().overlaps(delay.damageTime(), delay.damageTime() + delay.nanos());
    return new FaultResult(request, faultClass, outcome, delay, overlapsOutage);
  }

  static List<CheckResult.Detection> listDetections(
      List<FaultResult> results, WallClockOrigin origin) {
    return results.stream()
        .filter(result -> result.outcome() == Outcome.DETECTED)
        .map(
            result ->
                new CheckResult.Detection(
                    result.faultClass(),
                    result.request().view(),
                    result.request().shard(),
                    origin.convertToEpochMillis(result.delay().damageTime()),
                    result.delay().convertToSeconds()))
        .toList();
  }

  static Map<String, Distribution> summarizeDetectionTimes(List<FaultResult> results) {
    Map<String, Distribution> distributions = new LinkedHashMap<>();
    for (String faultClass : FAULT_CLASSES) {
      double[] seconds =
          results.stream()
              .filter(result -> result.faultClass().equals(faultClass))
              .filter(
                  result ->
                      result.outcome() == Outcome.DETECTED
                          || result.outcome() == Outcome.UNDETECTED)
              .mapToDouble(
                  result ->
                      result.outcome() == Outcome.DETECTED
                          ? result.delay().convertToSeconds()
                          : Double.POSITIVE_INFINITY)
              .sorted()
              .toArray();
      distributions.put(
          faultClass,
          new Distribution(
              seconds.length,
              getPercentile(seconds, 50),
              getPercentile(seconds, 99),
              getPercentile(seconds, 100)));
    }
    return distributions;
  }

  static CheckResult.Faults summarizeOutcomes(List<FaultResult> results, long loadStartTime) {
    Map<String, Long> counts = new TreeMap<>();
    List<String> neverFired = new ArrayList<>();
    for (FaultResult result : results) {
      counts.merge(result.outcome().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
      if (result.outcome() == Outcome.NEVER_FIRED && neverFired.size() < MAX_LISTED_FAULTS) {
        FaultRequested request = result.request();
        neverFired.add(
            "%s on %s/%d at %s"
                .formatted(
                    request.kind(),
                    request.view(),
                    request.shard(),
                    Reporter.formatDuration(request.time() - loadStartTime)));
      }
    }
    return new CheckResult.Faults(counts, neverFired);
  }

  private static Outcome classifyGap(Gap gap, long detectionTime, boolean isOverdue) {
    if (detectionTime != Limits.NEVER) {
      return Outcome.DETECTED;
    }
    if (isOverdue) {
      return Outcome.UNDETECTED;
    }
    return gap.end().earliest() == Limits.NEVER
        ? Outcome.NOT_YET_DUE
        : Outcome.HEALED_BEFORE_DETECTION;
  }

  private static double getPercentile(double[] sortedValues, int percent) {
    return sortedValues.length == 0
        ? 0
        : sortedValues[Math.ceilDiv(sortedValues.length * percent, 100) - 1];
  }
}
