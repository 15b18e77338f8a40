package dev.catchup.agent.source;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.projection.Projection;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SurplusRowLookup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What {@link AlternativeCheck} learns from a {@link SurplusRowLookup} for one view. */
final class SurplusRowCheck {
  private static final Duration EXPLANATION_TIMEOUT = Duration.ofMinutes(1);

  private final Cache<String, Optional<String>> explanationsByTable =
      CacheBuilder.newBuilder().expireAfterWrite(EXPLANATION_TIMEOUT).build();

  private final Projection projection;
  private final int projectionIndex;
  private final long hashSeed;
  private volatile boolean removesMarkedRows;

  SurplusRowCheck(Projection projection, int projectionIndex, long hashSeed) {
    this.projection = projection;
    this.projectionIndex = projectionIndex;
    this.hashSeed = hashSeed;
  }

  /** Returns whether {@code lookup} may explain the row. It does not block. */
  boolean isCandidate(SurplusRowLookup lookup, KeyState state) {
    return state.type() == KeyState.Type.INCORRECT
        && state.kind() == GapKind.UNEXPECTED
        && (state.hasTrait(KeyState.Trait.INEXACT_POSITION)
            || (lookup.mayMarkDeletes() && !removesMarkedRows));
  }

  Optional<String> explainUnwrittenKey(SurplusRowLookup lookup, ShardId shard) throws IOException {
    Optional<String> explanation = explanationsByTable.getIfPresent(shard.table());
    if (explanation == null) {
      explanation = lookup.explainUnwrittenKeys(shard);
      explanationsByTable.put(shard.table(), explanation);
    }
    return explanation;
  }

  /** Returns whether the copy was verified without a marked row, of {@code position} or earlier. */
  boolean removesMarkedRows(
      SurplusRowLookup lookup, ShardHandle shard, long position, long verifiedPosition)
      throws IOException {
    if (!removesMarkedRows) {
      EntryProjector projector = new EntryProjector(List.of(projection), hashSeed);
      List<ProjectedEntry> markers =
          lookup.listEarlierMarkers(shard.getId(), position).stream()
              .filter(marker -> marker.position() <= verifiedPosition)
              .map(marker -> projectMarker(projector, marker))
              .filter(SurplusRowCheck::hasRow)
              .toList();
      removesMarkedRows =
          shard.call(state -> markers.stream().anyMatch(marker -> isLastEntry(state, marker)));
    }
    return removesMarkedRows;
  }

  private static ProjectedEntry projectMarker(EntryProjector projector, SourceEntry marker) {
    return projector.projectEntry(marker.position(), marker.key(), marker.document(), 0);
  }

  /** The view's filter may exclude the marked row. */
  private static boolean hasRow(ProjectedEntry marker) {
    long[] fingerprints = marker.fingerprints();
    return fingerprints != null && fingerprints[0] != Fingerprints.ABSENT;
  }

  /** A later write would stand for the marker. An agent forgets a delete after some time. */
  private boolean isLastEntry(ShardState shard, ProjectedEntry marker) {
    return shard
        .findRecords()
        .filter(records -> records.isProjectionBuilt(projectionIndex))
        .filter(
            records ->
                records.getLatestVersion(marker.key(), projectionIndex).position()
                    <= marker.position())
        .isPresent();
  }
}
