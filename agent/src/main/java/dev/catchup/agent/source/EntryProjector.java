package dev.catchup.agent.source;

import com.google.common.primitives.Booleans;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.JoinColumn;
import dev.catchup.projection.Projection;
import dev.catchup.projection.RowSink;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the fingerprints of a source entry in every projection, also of views that lack its
 * shard, so that they can gain it without another read. A rejection thus matters only in an audit,
 * whose verdict names it. Not thread-safe.
 */
final class EntryProjector implements RowSink {
  private final DocumentProjector projector;
  private final long[] fingerprints;
  private final boolean[] hasTtl;
  private final Map<Integer, String> reasons = new HashMap<>();
  private final List<Integer> exceededProjections = new ArrayList<>();

  EntryProjector(List<Projection> projections, long seed) {
    this(projections, List.of(), seed);
  }

  /** The fingerprint of each of {@code columns} is its hash, and follows the projections'. */
  EntryProjector(List<Projection> projections, List<JoinColumn> columns, long seed) {
    projector = new DocumentProjector(projections, columns, seed);
    fingerprints = new long[projections.size() + columns.size()];
    hasTtl = Booleans.toArray(projections.stream().map(each -> each.ttl() != null).toList());
  }

  KeyId hashKey(byte[] key) {
    return projector.hashKey(key);
  }

  /** Hashes an entry; a null {@code document} is a delete. */
  ProjectedEntry projectEntry(
      long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    Arrays.fill(fingerprints, Fingerprints.ABSENT);
    reasons.clear();
    exceededProjections.clear();
    if (document != null) {
      projector.projectDocument(document, this);
    }
    return createEntry(position, key, document == null, commitTimeMillis);
  }

  /** Creates an entry that is undecodable in every projection. */
  ProjectedEntry rejectEntry(long position, byte[] key, String reason, long commitTimeMillis) {
    exceededProjections.clear();
    for (int projection = 0; projection < fingerprints.length; projection++) {
      rejectDocument(projection, reason);
    }
    return createEntry(position, key, false, commitTimeMillis);
  }

  Map<String, Boolean> drainPathUsage() {
    return projector.drainPathUsage();
  }

  @Override
  public void acceptRow(int projectionIndex, long rowHash) {
    if (projectionIndex >= hasTtl.length) {
      fingerprints[projectionIndex] = rowHash;
    } else if (fingerprints[projectionIndex] != Fingerprints.UNDECODABLE) {
      fingerprints[projectionIndex] +=
          Fingerprints.computeRowTerm(rowHash, hasTtl[projectionIndex]);
      if (Fingerprints.countRows(fingerprints[projectionIndex], hasTtl[projectionIndex]) == 0) {
        exceededProjections.add(projectionIndex);
      }
    }
  }

  @Override
  public void rejectDocument(int projectionIndex, String cause) {
    fingerprints[projectionIndex] = Fingerprints.UNDECODABLE;
    reasons.put(projectionIndex, cause);
  }

  private ProjectedEntry createEntry(
      long position, byte[] key, boolean isDelete, long commitTimeMillis) {
    return new ProjectedEntry(
        position,
        hashKey(key),
        key,
        isDelete ? null : fingerprints.clone(),
        commitTimeMillis,
        Map.copyOf(reasons),
        exceededProjections.isEmpty() ? List.of() : List.copyOf(exceededProjections),
        ProjectedEntry.NO_ORDER,
        false);
  }
}
