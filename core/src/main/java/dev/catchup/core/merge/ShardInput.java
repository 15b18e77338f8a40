package dev.catchup.core.merge;

/**
 * What one shard's audit round is given for a key.
 *
 * @param fingerprint the copy's record; or the shard's own version, which an entry of another shard
 *     has superseded; or a reserved value of {@code Fingerprints}
 * @param maxVerifiedPosition the key's next entry in this shard is not applied, although {@code
 *     fingerprint} may equal it; {@code Positions.MAX} if there is none
 * @param provesRepair whether a round that finds {@code fingerprint} correct proves that of the
 *     copy's record
 */
public record ShardInput(
    int shard, long fingerprint, long maxVerifiedPosition, boolean provesRepair) {}
