package dev.catchup.testbed.common.events;

/** One process of the testbed; {@code index} counts from 0 within the role. */
public record Node(Role role, int index) {
  /** What the process runs. */
  public enum Role {
    SOURCE,
    COPY_HOST,
    SOURCE_AGENT,
    COPY_AGENT,
    MONITOR
  }
}
