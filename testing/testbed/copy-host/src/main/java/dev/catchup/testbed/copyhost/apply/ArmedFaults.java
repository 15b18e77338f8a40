package dev.catchup.testbed.copyhost.apply;

import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.KeyPick;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The faults in force in one view-shard's apply path. Deadlines are on the machine-wide monotonic
 * clock, so they hold across a restart.
 *
 * @param dropThrough entries through this position are claimed by the watermark but never applied
 */
public record ArmedFaults(List<Skip> skips, List<Window> windows, long dropThrough) {
  static final ArmedFaults NONE = new ArmedFaults(List.of(), List.of(), -1);

  /** Drops the next {@code remainingCount} entries, deletes or keys that match the pick. */
  public record Skip(
      int faultId, DataFaultKind kind, KeyPick pick, Set<String> keys, int remainingCount) {}

  /** Until {@code endNanos}, delays all entries or stalls the first workers. */
  public record Window(
      long endNanos, long delayMillis, long clockOffsetMillis, int stalledWorkerCount) {}

  public ArmedFaults withSkip(Skip skip) {
    return withSkips(Stream.concat(skips.stream(), Stream.of(skip)).toList());
  }

  ArmedFaults withSkips(List<Skip> skips) {
    return new ArmedFaults(skips, windows, dropThrough);
  }

  public ArmedFaults withWindow(Window window) {
    List<Window> active = Stream.concat(streamActiveWindows(), Stream.of(window)).toList();
    return new ArmedFaults(skips, active, dropThrough);
  }

  public ArmedFaults withDropThrough(long position) {
    return new ArmedFaults(skips, windows, position);
  }

  /** Returns the newest timestamp that an entry may have to be applied now. */
  long getDueTimestampMillis() {
    long nowMillis = System.nanoTime() / 1_000_000;
    return windows.isEmpty()
        ? Long.MAX_VALUE
        : streamActiveWindows()
            .filter(window -> window.delayMillis() > 0)
            .mapToLong(window -> nowMillis + window.clockOffsetMillis() - window.delayMillis())
            .min()
            .orElse(Long.MAX_VALUE);
  }

  int getStalledWorkerCount() {
    return windows.isEmpty()
        ? 0
        : streamActiveWindows().mapToInt(Window::stalledWorkerCount).max().orElse(0);
  }

  private Stream<Window> streamActiveWindows() {
    return windows.stream().filter(window -> window.endNanos() - System.nanoTime() > 0);
  }
}
