package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.CheckResult;
import dev.catchup.testbed.checker.RunManifest;
import dev.catchup.testbed.checker.Violation;
import dev.catchup.testbed.checker.rules.DetectionLog.FaultResult;
import dev.catchup.testbed.checker.truth.FaultLog;
import java.util.Comparator;
import java.util.List;

/** What the rules found in some shards of a run. */
public record PartialResult(
    ViolationLog.Snapshot violations,
    FreshnessTally.Snapshot freshness,
    List<FaultResult> faults,
    long sampleCount,
    long longestUnfreshNanos) {
  /** Merges the results of disjoint shards, and applies the rules that concern the whole run. */
  public static CheckResult summarizeRun(RunManifest manifest, List<PartialResult> parts) {
    FaultLog faultLog = new FaultLog(manifest.spec(), manifest.events());
    ViolationLog violations = new ViolationLog();
    FreshnessTally freshness = new FreshnessTally(faultLog);
    for (PartialResult part : parts) {
      violations.addSnapshot(part.violations());
      freshness.addSnapshot(part.freshness());
    }
    freshness.checkFraction(violations);
    String replyError = manifest.replyError();
    if (replyError != null) {
      violations.addViolation(Rule.UNDECODABLE_REPLY, "", -1, () -> replyError);
    }
    List<FaultResult> results =
        parts.stream()
            .flatMap(part -> part.faults().stream())
            .sorted(Comparator.comparingLong(result -> result.request().time()))
            .toList();
    List<Violation> examples = violations.getExamples();
    return new CheckResult(
        examples.isEmpty(),
        examples,
        violations.getCounts(),
        manifest.countCopyViewShards(),
        parts.stream().mapToLong(PartialResult::sampleCount).sum(),
        freshness.getFreshFraction(),
        parts.stream().mapToLong(PartialResult::longestUnfreshNanos).max().orElse(0) / 1e9,
        DetectionLog.summarizeDetectionTimes(results),
        DetectionLog.summarizeDetectionTimes(
            results.stream().filter(result -> !result.overlapsOutage()).toList()),
        DetectionLog.summarizeOutcomes(results, faultLog.getLoadStartTime()),
        DetectionLog.listDetections(results, manifest.origin()));
  }
}
