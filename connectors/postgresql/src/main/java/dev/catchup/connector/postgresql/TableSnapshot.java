package dev.catchup.connector.postgresql;

/**
 * Describes the snapshot with which a follower begins.
 *
 * @param status as the snapshot's transaction sees it
 */
record TableSnapshot(String historyId, long position, TableSchema schema, ServerStatus status) {}
