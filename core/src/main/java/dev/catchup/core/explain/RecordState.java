package dev.catchup.core.explain;

import dev.catchup.core.report.GapKind;

/** What one view holds for one key. The API shows the name in lower case. */
public enum RecordState {
  PRESENT,
  /** The view lacks a write that it does not claim yet, or that may still be in flight. */
  BEHIND,
  SKIPPED,
  STALE,
  CORRUPT,
  LEFT_OVER,
  DUPLICATE,
  FILTERED_OUT,
  DELETED,
  NEVER_COMMITTED,
  /** The view is correct for the entry, which a later write has replaced. */
  SUPERSEDED,
  UNKNOWN;

  public static RecordState fromGapKind(GapKind kind) {
    return switch (kind) {
      case ABSENT -> SKIPPED;
      case STALE -> STALE;
      case CORRUPT -> CORRUPT;
      case UNEXPECTED -> LEFT_OVER;
      case DUPLICATE -> DUPLICATE;
      case UNMATCHED -> UNKNOWN;
    };
  }
}
