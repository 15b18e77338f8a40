package dev.catchup.connector.postgresql;

/**
 * Describes the snapshot with which a follower begins.
 *
 * @param position that of each row which is not written during the snapshot
 * @param status as of the start of the scan
 */
record TableSnapshot(String historyId, long position, TableSchema schema, ServerStatus status) {}
