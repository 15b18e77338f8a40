package dev.catchup.connector.kafka.client;

/** What a broker that reaches the active controller tells about the cluster's metadata log. */
public sealed interface ControllerAnswer {
  /** {@code offset} is that of the last committed record. */
  record Committed(long offset) implements ControllerAnswer {}

  /** The principal lacks {@code Describe} on the cluster. */
  record Denied() implements ControllerAnswer {}

  /** The cluster uses ZooKeeper, and has no such log. */
  record Unsupported() implements ControllerAnswer {}
}
