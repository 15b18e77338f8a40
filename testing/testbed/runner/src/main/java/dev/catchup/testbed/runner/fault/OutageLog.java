package dev.catchup.testbed.runner.fault;

import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.RunEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Records outages in the fault log, merging those of one node and kind that overlap. */
final class OutageLog {
  private final Consumer<RunEvent> events;
  private final Map<Key, Integer> openCounts = new HashMap<>();

  private record Key(Node node, Outage.Kind kind) {}

  OutageLog(Consumer<RunEvent> events) {
    this.events = events;
  }

  synchronized void startOutage(Node node, Outage.Kind kind) {
    if (openCounts.merge(new Key(node, kind), 1, Integer::sum) == 1) {
      events.accept(new RunEvent.OutageStarted(MonotonicClock.getNanos(), node, kind));
    }
  }

  synchronized void endOutage(Node node, Outage.Kind kind) {
    if (openCounts.merge(new Key(node, kind), -1, Integer::sum) == 0) {
      events.accept(new RunEvent.OutageEnded(MonotonicClock.getNanos(), node, kind));
    }
  }
}
