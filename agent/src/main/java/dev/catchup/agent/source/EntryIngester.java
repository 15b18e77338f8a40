package dev.catchup.agent.source;

import com.google.common.primitives.Booleans;
import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.Projection;
import dev.catchup.projection.RowSink;
import dev.catchup.spi.SourceSink;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Projects the entries that one reader delivers, and adds them to their shards. */
final class EntryIngester implements SourceSink, RowSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryIngester.class);

  private final Map<Integer, FollowedShard> shards;
  private final ChunkPool pool;
  private final DocumentProjector projector;
  private final long[] fingerprints;
  private final boolean[] hasTtl;
  private final RateLimiter warningLimiter = RateLimiter.create(1);
  private @Nullable String rejectionCause;
  private @Nullable Duration compactionAge;

  EntryIngester(
      Map<Integer, FollowedShard> shards, List<Projection> projections, long seed, ChunkPool pool) {
    this.shards = shards;
    this.pool = pool;
    projector = new DocumentProjector(projections, seed);
    fingerprints = new long[projections.size()];
    hasTtl = Booleans.toArray(projections.stream().map(each -> each.ttl() != null).toList());
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {
    getShard(shard)
        .beginHistory(new SourceShard(historyId, firstPosition, fingerprints.length, pool));
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    if (document != null) {
      Arrays.fill(fingerprints, Fingerprints.ABSENT);
      rejectionCause = null;
      projector.projectDocument(document, this);
      if (rejectionCause != null && warningLimiter.tryAcquire()) {
        LOGGER.warn(
            "Cannot project the record at shard {}, position {}: {}",
            shard,
            position,
            rejectionCause);
      }
    }
    getShard(shard)
        .appendEntry(
            position,
            projector.hashKey(key),
            key,
            document == null ? null : fingerprints,
            commitTimeMillis);
  }

  @Override
  public void acceptRow(int projectionIndex, long rowHash) {
    if (fingerprints[projectionIndex] != Fingerprints.UNDECODABLE) {
      fingerprints[projectionIndex] +=
          Fingerprints.computeRowTerm(rowHash, hasTtl[projectionIndex]);
    }
  }

  @Override
  public void rejectDocument(int projectionIndex, String cause) {
    fingerprints[projectionIndex] = Fingerprints.UNDECODABLE;
    rejectionCause = cause;
  }

  @Override
  public void deleteAllRecords(int shard, long position, long commitTimeMillis) {
    getShard(shard).deleteAllRecords(position, commitTimeMillis);
  }

  @Override
  public void markCompacted(int shard, long position) {
    getShard(shard).markCompacted(position);
  }

  @Override
  public void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken) {
    getShard(shard).markSynchronized(head, headRequestedNanos, resumeToken);
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    getShard(shard).markUnavailable(new Problem(Reason.SOURCE_UNREACHABLE, detail));
  }

  @Override
  public void setCompactionAge(Duration minAge) {
    if (!minAge.equals(compactionAge)) {
      compactionAge = minAge;
      shards.values().forEach(shard -> shard.setCompactionAge(minAge));
    }
  }

  private FollowedShard getShard(int shard) {
    return Objects.requireNonNull(shards.get(shard), "the connector delivered an unassigned shard");
  }
}
