package dev.catchup.core.report;

/** How a key differs from the version that the copy should hold. */
public enum GapKind {
  ABSENT,
  STALE,
  CORRUPT,
  /** A missed delete, or a record that was never committed. */
  UNEXPECTED,
  DUPLICATE
}
