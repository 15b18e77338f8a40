package dev.catchup.core.report;

/**
 * States that keys of a group have moved to another shard of the same store, where the copy lacks
 * them too.
 *
 * @param heirGroupId the group that has them in {@code heirShard}
 */
public record MovedKeys(long groupId, int heirShard, long heirGroupId) {}
