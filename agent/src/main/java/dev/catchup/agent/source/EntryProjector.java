package dev.catchup.agent.source;

import com.google.common.primitives.Booleans;
import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.Projection;
import dev.catchup.projection.RowSink;
import dev.catchup.spi.KeyId;
import java.util.Arrays;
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
  private @Nullable String rejectionCause;

  EntryProjector(List<Projection> projections, long seed) {
    projector = new DocumentProjector(projections, seed);
    fingerprints = new long[projections.size()];
    hasTtl = Booleans.toArray(projections.stream().map(each -> each.ttl() != null).toList());
  }

  KeyId hashKey(byte[] key) {
    return projector.hashKey(key);
  }

  /** Returns one fingerprint per projection; {@code shard} and {@code position} are for the log. */
  long[] computeFingerprints(int shard, long position, byte[] document) {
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
    return fingerprints.clone();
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
    rejectionCause = cause;
  }
}
