package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.RunManifest;
import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.checker.recording.Recording;
import dev.catchup.testbed.checker.recording.Recording.ViewShardReplies;
import dev.catchup.testbed.checker.rules.DetectionLog.FaultResult;
import dev.catchup.testbed.checker.truth.FaultLog;
import dev.catchup.testbed.checker.truth.GroundTruth;
import dev.catchup.testbed.checker.truth.ShardLog;
import dev.catchup.testbed.checker.truth.ViewShardTruth;
import dev.catchup.testbed.common.events.RunEvent.FaultRequested;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Applies every rule to the view-shards of some shards of a finished run, from its files alone. */
public final class RunCheck {
  private final RunManifest manifest;
  private final RunSpec spec;
  private final FaultLog faultLog;
  private final GroundTruth groundTruth;
  private final Recording recording;
  private final Map<Integer, List<FaultRequested>> faultsByShard;
  private final ViolationLog violations = new ViolationLog();
  private final FreshnessTally freshness;
  private final Queue<FaultResult> faultResults = new ConcurrentLinkedQueue<>();
  private final LongAdder sampleCount = new LongAdder();
  private final LongAccumulator longestUnfreshNanos = new LongAccumulator(Math::max, 0);

  private RunCheck(RunManifest manifest, List<Integer> shards) throws IOException {
    this.manifest = manifest;
    spec = manifest.spec();
    faultLog = new FaultLog(spec, manifest.events());
    groundTruth = new GroundTruth(spec, faultLog, shards);
    recording = new Recording(spec.directory());
    faultsByShard =
        faultLog.getEvents(FaultRequested.class).stream()
            .collect(Collectors.groupingBy(FaultRequested::shard));
    freshness = new FreshnessTally(faultLog);
  }

  /** Checks the batches of {@code manifest} one after another, which bounds the memory. */
  public static List<PartialResult> checkBatches(RunManifest manifest) throws IOException {
    List<PartialResult> results = new ArrayList<>();
    for (List<Integer> shards : manifest.shardBatches()) {
      RunCheck check = new RunCheck(manifest, shards);
      shards.parallelStream().forEach(check::checkShard);
      results.add(
          new PartialResult(
              check.violations.takeSnapshot(),
              check.freshness.takeSnapshot(),
              List.copyOf(check.faultResults),
              check.sampleCount.sum(),
              check.longestUnfreshNanos.get()));
    }
    return results;
  }

  private void checkShard(int shard) {
    ShardLog log;
    try {
      log = ShardLog.readFile(spec.directory(), shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    IntStream.range(0, spec.views().size())
        .parallel()
        .forEach(viewIndex -> checkViewShard(viewIndex, shard, log));
  }

  private void checkViewShard(int viewIndex, int shard, ShardLog log) {
    RunSpec.View view = spec.views().get(viewIndex);
    ViewShardTruth truth = groundTruth.deriveTruth(view, shard, log);
    ViewShardReplies replies = recording.readReplies(viewIndex * spec.shardCount() + shard);
    Reporter reporter = new Reporter(violations, view.name(), shard, faultLog.getLoadStartTime());
    truth
        .contradictions()
        .forEach(message -> reporter.report(Rule.JOURNAL_CONTRADICTED, () -> message));
    replies.omissions().stream()
        .filter(exchange -> exchange.sendTime() >= faultLog.getLoadStartTime())
        .forEach(
            exchange ->
                reporter.report(
                    Rule.VERDICT_OMITTED,
                    () -> reporter.describeExchange(exchange) + ", did not list the view-shard"));
    if (replies.samples().isEmpty()) {
      reporter.report(Rule.VERDICT_OMITTED, () -> "no monitor returned a verdict during the run");
    }
    new VerdictRules(truth, faultLog, reporter, replies.samples()).checkSamples();
    DetectionLog detections = new DetectionLog(truth.firedFaultIds());
    new FindingRules(truth, reporter, replies)
        .checkFindings(manifest.recordingEndTime(), detections);
    faultsByShard.getOrDefault(shard, List.of()).stream()
        .filter(request -> request.view().equals(view.name()))
        .forEach(request -> faultResults.add(detections.getResult(request, truth)));
    longestUnfreshNanos.accumulate(
        new FreshnessRule(truth, faultLog, reporter).checkReplies(replies));
    freshness.addReplies(truth, replies);
    sampleCount.add(replies.samples().size());
  }
}
