package dev.catchup.testbed.common.scenario;

/** The peers that a partitioned node cannot reach. */
public enum PartitionScope {
  ALL,
  SOURCES,
  MONITORS
}
