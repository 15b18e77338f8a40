package dev.catchup.testbed.common.scenario;

/** The nodes that a fault applies to. */
public sealed interface Target permits NodeId, Target.Monitors {
  /** A set of monitors that is resolved when the fault fires. */
  enum Monitors implements Target, Named {
    LEADER,
    ALL
  }

  default Role getRole() {
    return this instanceof NodeId node ? node.role() : Role.MONITOR;
  }
}
