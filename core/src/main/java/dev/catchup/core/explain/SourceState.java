package dev.catchup.core.explain;

/** What the source has for a key or a position. The API shows the name in lower case. */
public enum SourceState {
  LIVE,
  DELETED,
  /** For a key, this includes one whose delete has left the history. */
  NEVER_COMMITTED,
  /** The position has left the history, and is not the latest write of any key. */
  NOT_RETAINED,
  UNKNOWN
}
