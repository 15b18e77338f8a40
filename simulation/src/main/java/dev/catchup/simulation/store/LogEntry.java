package dev.catchup.simulation.store;

/**
 * A committed entry of the source.
 *
 * @param row its projection; absent for a delete, and for a write that the view's filter excludes
 * @param millis when it was committed, in virtual time
 * @param wallMillis the same by the source's wall clock
 */
public record LogEntry(
    long position, int key, Row row, boolean isDelete, long millis, long wallMillis) {}
