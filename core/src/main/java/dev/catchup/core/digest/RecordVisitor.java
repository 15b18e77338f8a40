package dev.catchup.core.digest;

/** Receives a set of records as additions and removals. Neither is called for an absent record. */
public interface RecordVisitor {
  void addRecord(long keyHigh, long keyLow, long position, long fingerprint);

  /** Takes back an earlier {@link #addRecord} with the same arguments. */
  void removeRecord(long keyHigh, long keyLow, long position, long fingerprint);
}
