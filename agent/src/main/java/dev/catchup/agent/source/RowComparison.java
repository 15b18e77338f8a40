package dev.catchup.agent.source;

import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.RecordComparison;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.SourceEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads some rows from the source, and compares them with the agent's state in every projection. A
 * row that no version from {@code minPosition} on explains makes its shard verify itself. Blocks.
 */
record RowComparison(SourceReplica replica, long minPosition) {
  /** For the lookups, and again for the feed. Their sum is below the copy agent's timeouts. */
  static final Duration TIMEOUT = Duration.ofMillis(1_500);

  /**
   * A head may never reach a row's position, since only commits must be flushed. PostgreSQL flushes
   * an asynchronous one within 600 ms by default.
   */
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

  private static final Problem BEHIND =
      new Problem(
          Reason.SOURCE_AGENT_BEHIND,
          "it has yet to read an entry that may explain a record of the source");

  /** A table's rows, hashed in the projections that have {@code projectionIds}. */
  private record Rows(
      ShardHandle table, List<Long> projectionIds, List<ProjectedEntry> unexplained) {}

  /**
   * Returns why the agent must not judge the copy by these rows.
   *
   * @param waitsForFeed whether a row that awaits a late feed is such a reason
   */
  Optional<Problem> compareRows(
      SetMultimap<ShardId, ByteString> keysByTable, boolean waitsForFeed) {
    ProjectionLayout layout = replica.getLayout();
    EntryProjectors projectors = new EntryProjectors(layout);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<Rows> tables = new ArrayList<>();
    for (ShardId id : keysByTable.keySet()) {
      ShardHandle table = replica.findShard(id);
      if (table != null && table.call(shard -> shard.getVerification().trustsLookups())) {
        List<byte[]> keys = keysByTable.get(id).stream().map(ByteString::toByteArray).toList();
        List<ProjectedEntry> entries = new ArrayList<>();
        for (SourceEntry row :
            replica.readRecords(id, keys, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          entries.add(
              projectors
                  .getProjector(id)
                  .projectEntry(row.position(), row.key(), row.document(), 0));
        }
        tables.add(new Rows(table, layout.listIds(id), entries));
      }
    }
    long readNanos = System.nanoTime();
    List<CompletableFuture<Optional<Optional<Problem>>>> results =
        tables.stream()
            .map(
                rows ->
                    rows.table()
                        .requestResult(shard -> tryCompareRows(shard, rows, readNanos), TIMEOUT))
            .toList();
    return results.stream()
        .map(result -> result.join().orElse(Optional.of(BEHIND).filter(_ -> waitsForFeed)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Returns empty while an entry that the reader has yet to deliver may explain a row. */
  private Optional<Optional<Problem>> tryCompareRows(ShardState shard, Rows rows, long readNanos) {
    Optional<Problem> problem = shard.getReadStatus().findProblem();
    if (problem.isPresent()
        || !shard.getRecords().getProjectionIds().equals(rows.projectionIds())) {
      return Optional.of(problem);
    }
    rows.unexplained().removeIf(row -> isExplained(shard.getRecords(), row));
    if (rows.unexplained().isEmpty()) {
      return Optional.of(Optional.empty());
    }
    boolean isFlushed =
        rows.unexplained().stream().allMatch(row -> shard.hasReached(row.position()));
    if (!shard.requestHeadSince(readNanos + (isFlushed ? 0 : FLUSH_TIMEOUT.toNanos()))) {
      return Optional.empty();
    }
    shard.getVerification().acceptContradictingLookup();
    return Optional.of(shard.getReadStatus().findProblem());
  }

  private boolean isExplained(SourceShard records, ProjectedEntry row) {
    long[] fingerprints = row.fingerprints();
    return IntStream.range(0, records.getProjectionIds().size())
        .filter(records::isProjectionBuilt)
        .allMatch(
            projection ->
                RecordComparison.hasVersionSince(
                    records,
                    row.key(),
                    projection,
                    minPosition,
                    fingerprints == null ? Fingerprints.ABSENT : fingerprints[projection]));
  }
}
