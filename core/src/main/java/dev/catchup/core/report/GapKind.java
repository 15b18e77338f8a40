package dev.catchup.core.report;

/** How a key differs from the version that the copy should hold. */
public enum GapKind {
  ABSENT,
  STALE,
  CORRUPT,
  /** A missed delete, or a record that was never committed. */
  UNEXPECTED,
  DUPLICATE,
  /**
   * Of a confirmed group only: no record of the view has ever matched, so the cause may be the
   * configuration as well as damage. Such a finding never makes a status MISSING.
   */
  UNMATCHED
}
