package dev.catchup.testbed.runner.multihost;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Bounds what must be added to a remote clock to get the local one. A reading lies between the send
 * and reply times of its request, whatever the delay in each direction. Thread-safe.
 */
final class ClockOffset {
  /** The clocks are assumed not to drift measurably within this time. */
  private static final long PERIOD_NANOS = 60_000_000_000L;

  private final List<Sample> samples = new ArrayList<>();

  record Bounds(long minNanos, long maxNanos) {
    long getWidthNanos() {
      return maxNanos - minNanos;
    }
  }

  private record Sample(long sendNanos, Bounds bounds) {}

  synchronized void addSample(long sendNanos, long remoteNanos, long replyNanos) {
    samples.add(
        new Sample(sendNanos, new Bounds(sendNanos - remoteNanos, replyNanos - remoteNanos)));
  }

  /** Returns bounds that cover the most precise sample of every period, and so any drift. */
  synchronized Bounds getBounds() {
    long firstNanos = samples.getFirst().sendNanos();
    // Periods of equal length, so that the last one does not consist of one slow sample.
    long spanNanos = samples.getLast().sendNanos() - firstNanos + 1;
    long periodNanos = Math.ceilDiv(spanNanos, Math.ceilDiv(spanNanos, PERIOD_NANOS));
    Map<Long, Bounds> bestByPeriod =
        samples.stream()
            .collect(
                Collectors.toMap(
                    sample -> (sample.sendNanos() - firstNanos) / periodNanos,
                    Sample::bounds,
                    BinaryOperator.minBy(Comparator.comparingLong(Bounds::getWidthNanos))));
    return new Bounds(
        bestByPeriod.values().stream().mapToLong(Bounds::minNanos).min().orElseThrow(),
        bestByPeriod.values().stream().mapToLong(Bounds::maxNanos).max().orElseThrow());
  }
}
