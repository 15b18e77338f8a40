package dev.catchup.agent.source;

import dev.catchup.core.source.CommitOrder;
import dev.catchup.core.source.RowCountLimit;
import dev.catchup.core.source.SharedKeyIndex;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec.ClockReading;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A source entry whose document has been hashed.
 *
 * @param fingerprints one per projection, or null for a delete
 * @param peerOrder the {@link CommitOrder} that a peer gave the entry, or {@link #NO_ORDER}
 * @param reasonsByProjection why a fingerprint is undecodable
 * @param exceededProjections those whose {@link RowCountLimit} the shard has exceeded
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ProjectedEntry(
    long position,
    KeyId key,
    byte[] keyBytes,
    long @Nullable [] fingerprints,
    long commitTimeMillis,
    Map<Integer, String> reasonsByProjection,
    List<Integer> exceededProjections,
    long peerOrder,
    boolean isKeyUpdate) {
  static final long NO_ORDER = -1;

  ProjectedEntry(
      long position,
      KeyId key,
      byte[] keyBytes,
      long @Nullable [] fingerprints,
      long commitTimeMillis,
      Map<Integer, String> reasonsByProjection) {
    this(
        position,
        key,
        keyBytes,
        fingerprints,
        commitTimeMillis,
        reasonsByProjection,
        List.of(),
        NO_ORDER,
        false);
  }

  ProjectedEntry markKeyUpdate() {
    return new ProjectedEntry(
        position,
        key,
        keyBytes,
        fingerprints,
        commitTimeMillis,
        reasonsByProjection,
        exceededProjections,
        peerOrder,
        true);
  }

  /** Adds the entry to {@code shard}, which was read through {@code last} before it arrived. */
  void appendTo(
      SourceShard shard,
      boolean hasOrders,
      @Nullable Synchronization last,
      ClockReading now,
      long clockLeadMillis) {
    long commitNanos =
        Synchronization.estimateCommitNanos(last, commitTimeMillis, now, clockLeadMillis);
    shard.appendEntry(position, key, keyBytes, fingerprints, commitNanos);
    if (isKeyUpdate) {
      shard.markKeyUpdate(key);
    }
    reasonsByProjection.forEach(
        (projection, reason) -> shard.addUndecodableReason(key, projection, reason));
    if (!exceededProjections.isEmpty()) {
      exceededProjections.forEach(new RowCountLimit(shard)::markExceeded);
    }
    if (hasOrders) {
      new SharedKeyIndex(shard)
          .setOrder(key, position, peerOrder == NO_ORDER ? computeOrder(last, now) : peerOrder);
    }
  }

  /** An entry may have arrived long before the first head, or before a transaction released it. */
  private long computeOrder(@Nullable Synchronization last, ClockReading now) {
    if (last == null || last.mayHaveHeldBack(position)) {
      return CommitOrder.encodeUnobservedOrder(commitTimeMillis, now.wallMillis());
    }
    long observedMillis = Math.min(Math.max(commitTimeMillis, last.timeMillis()), now.wallMillis());
    return CommitOrder.encodeOrder(commitTimeMillis, observedMillis);
  }

  /** Compares the content with the key's latest version, in each projection that knows that. */
  boolean matchesLatestVersion(SourceShard shard) {
    long[] expected = Objects.requireNonNull(fingerprints, "a delete has no content");
    return IntStream.range(0, expected.length)
        .filter(shard::isProjectionBuilt)
        .allMatch(
            projection -> {
              SourceVersion latest = shard.getLatestVersion(key, projection);
              return latest.isUndecodable() || latest.fingerprint() == expected[projection];
            });
  }
}
