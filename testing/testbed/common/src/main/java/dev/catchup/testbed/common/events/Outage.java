package dev.catchup.testbed.common.events;

/** An interval of the monotonic clock in which {@code node} was down or partitioned. */
public record Outage(Node node, Kind kind, long startTime, long endTime) {
  /** Which peers cannot reach the node. */
  public enum Kind {
    /** Killed, so it must start again. */
    DOWN,
    PAUSED,
    /** Partitioned from all other nodes. */
    CUT_OFF,
    /** Partitioned from brokers and source agents. */
    CUT_OFF_FROM_SOURCES,
    /** Partitioned from monitors. */
    CUT_OFF_FROM_MONITORS;

    public boolean stopsProcess() {
      return this == DOWN || this == PAUSED;
    }
  }
}
