package dev.catchup.core.recovery;

/** An entry of the monitors' Raft log, ordered as Raft orders logs in an election. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The last position of an empty log. */
  public static final LogPosition EMPTY = new LogPosition(0, -1);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  /** A backup is restored in term 0, in which no leader appends. */
  public boolean isRestoredBackup() {
    return term == 0 && index >= 0;
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }

  /** Returns whether no log holds both this entry and {@code later}: terms never decrease. */
  public boolean conflictsWith(LogPosition later) {
    return later.term > term && later.index <= index;
  }

  @Override
  public String toString() {
    return "term " + term + ", index " + index;
  }
}
