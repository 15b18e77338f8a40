package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.recording.Exchange;
import dev.catchup.testbed.checker.recording.Sample;
import dev.catchup.testbed.checker.recording.Verdict;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.Limits;
import java.util.Locale;
import java.util.function.Supplier;

/** Reports the violations of one view-shard, with times relative to the start of the load. */
record Reporter(ViolationLog log, String view, int shard, long loadStartTime) {
  private static final int MAX_LISTED_POSITIONS = 4;

  void report(Rule rule, Supplier<String> message) {
    log.addViolation(rule, view, shard, message);
  }

  void report(Rule rule, Sample sample, Supplier<String> truth) {
    report(rule, () -> describeSample(sample) + "; " + truth.get());
  }

  String describeExchange(Exchange exchange) {
    return "monitor %d, asked at %s and answering at %s"
        .formatted(
            exchange.monitor(), formatTime(exchange.sendTime()), formatTime(exchange.replyTime()));
  }

  String describeGap(Gap gap) {
    int count = gap.positions().size();
    return "gap{key=%s, positions=%s%s, cause=%s, start=%s, end=%s, repair=%s}"
        .formatted(
            gap.key(),
            gap.positions().subList(0, Math.min(count, MAX_LISTED_POSITIONS)),
            count > MAX_LISTED_POSITIONS ? "..." : "",
            gap.cause(),
            formatTime(gap.start().earliest()),
            formatTime(gap.end().latest()),
            formatTime(gap.repair().latest()));
  }

  String formatTime(long time) {
    return time >= Limits.NEVER ? "never" : formatDuration(time - loadStartTime);
  }

  static String formatDuration(long nanos) {
    return nanos == Verdict.NONE ? "null" : String.format(Locale.ROOT, "%.3fs", nanos / 1e9);
  }

  static String formatPosition(long position) {
    return position == Verdict.NONE ? "null" : Long.toString(position);
  }

  private String describeSample(Sample sample) {
    Verdict verdict = sample.verdict();
    return "%s, said %s (reason=%s, age=%s, source=%s, verified=%s, lag=%s, findings=%d)"
        .formatted(
            describeExchange(sample.exchange()),
            sample.getStatus(),
            verdict.outcome().reason(),
            formatDuration(verdict.ageNanos()),
            formatPosition(verdict.sourcePosition()),
            formatPosition(verdict.verifiedPosition()),
            formatDuration(verdict.lagNanos()),
            verdict.outcome().findings().size());
  }
}
