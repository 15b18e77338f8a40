package dev.catchup.agent.source;

import com.google.common.primitives.Booleans;
import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.Projection;
import dev.catchup.projection.RowSink;
import dev.catchup.spi.KeyId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the fingerprints of a source entry in every projection. Not thread-safe. */
final class EntryProjector implements RowSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryProjector.class);

  private final DocumentProjector projector;
  private final long[] fingerprints;
  private final boolean[] hasTtl;
  private final RateLimiter warningLimiter = RateLimiter.create(1);
  private final Map<Integer, String> reasons = new HashMap<>();

  EntryProjector(List<Projection> projections, long seed) {
    projector = new DocumentProjector(projections, seed);
    fingerprints = new long[projections.size()];
    hasTtl = Booleans.toArray(projections.stream().map(each -> each.ttl() != null).toList());
  }

  KeyId hashKey(byte[] key) {
    return projector.hashKey(key);
  }

  /** Hashes an entry; {@code shard} is for the log, and a null {@code document} is a delete. */
  ProjectedEntry projectEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    Arrays.fill(fingerprints, Fingerprints.ABSENT);
    reasons.clear();
    if (document != null) {
      projector.projectDocument(document, this);
    }
    return createEntry(shard, position, key, document == null, commitTimeMillis);
  }

  /** Creates an entry that is undecodable in every projection. */
  ProjectedEntry rejectEntry(
      int shard, long position, byte[] key, String reason, long commitTimeMillis) {
    for (int projection = 0; projection < fingerprints.length; projection++) {
      rejectDocument(projection, reason);
    }
    return createEntry(shard, position, key, false, commitTimeMillis);
  }

  Map<String, Boolean> drainPathUsage() {
    return projector.drainPathUsage();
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
    reasons.put(projectionIndex, cause);
  }

  private ProjectedEntry createEntry(
      int shard, long position, byte[] key, boolean isDelete, long commitTimeMillis) {
    if (!reasons.isEmpty() && warningLimiter.tryAcquire()) {
      LOGGER.warn(
          "Cannot project the record at shard {}, position {}: {}",
          shard,
          position,
          reasons.values().iterator().next());
    }
    return new ProjectedEntry(
        position,
        hashKey(key),
        key,
        isDelete ? null : fingerprints.clone(),
        commitTimeMillis,
        Map.copyOf(reasons));
  }
}
