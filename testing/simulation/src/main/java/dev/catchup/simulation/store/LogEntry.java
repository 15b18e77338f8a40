package dev.catchup.simulation.store;

/**
 * A committed entry of the source. The entries of one transaction share a position.
 *
 * @param row its projection; absent for a delete, and for a write that the view's filter excludes
 * @param millis when it was committed, in virtual time
 * @param wallMillis the same by the source's wall clock
 */
public record LogEntry(
    long position, int key, Row row, Operation operation, long millis, long wallMillis) {
  /** What an entry does to its key. */
  public enum Operation {
    WRITE,
    /** A write that the view's filter excludes. */
    FILTERED_WRITE,
    /** A write that the applier can decode, and source agents cannot. */
    UNDECODABLE_WRITE,
    DELETE
  }
}
