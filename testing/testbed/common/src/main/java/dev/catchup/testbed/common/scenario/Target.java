package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.events.Node;

/** The nodes that a fault applies to. */
public sealed interface Target {
  /** A node that the scenario names by role and index. */
  record Single(Node node) implements Target {}

  /** A set of monitors that is resolved when the fault fires. */
  enum Monitors implements Target {
    LEADER,
    ALL
  }

  default Node.Role getRole() {
    return this instanceof Single single ? single.node().role() : Node.Role.MONITOR;
  }
}
