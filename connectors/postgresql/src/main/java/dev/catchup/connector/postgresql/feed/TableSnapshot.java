package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.TableSchema;

/**
 * Describes the snapshot with which a follower begins.
 *
 * @param position that of each row which is not written during the snapshot
 * @param status as of the start of the scan
 */
public record TableSnapshot(
    String historyId, long position, TableSchema schema, ServerStatus status) {}
