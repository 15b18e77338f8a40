package dev.catchup.testbed.common.scenario;

/** The kinds of node in the testbed. */
public enum Role implements Named {
  SOURCE,
  COPY_HOST,
  SOURCE_AGENT,
  COPY_AGENT,
  MONITOR;

  /** Returns whether nodes of this role run the product. */
  public boolean isAuditor() {
    return this != SOURCE && this != COPY_HOST;
  }
}
