package dev.catchup.agent.source;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.SourceSink;
import dev.catchup.spi.TransferResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds what one reader delivers to the shards, on several threads. Projecting costs far more than
 * reading, and each further reader would add load on the source.
 */
final class EntryIngester implements SourceSink, AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(
      long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {}

  private static final int MAX_WORKER_COUNT = 8;
  private static final int MAX_RUN_LENGTH = 64;
  private static final int MAX_RUN_BYTE_COUNT = 64 << 10;

  /** The heap memory of a queued entry, besides its data. */
  private static final int ENTRY_BYTE_COUNT = 128;

  private final Map<Integer, FollowedShard> shards;
  private final ProjectionLayout layout;
  private final ShardRecovery recovery;
  private final OrderedPipeline<EntryProjector> pipeline;
  private @Nullable Duration compactionAge;

  /** For the reader's own thread. */
  private @Nullable EntryProjector readerProjector;

  /** The last entries, of {@code runShard}. They become one task, which locks the shard once. */
  private List<Entry> run = new ArrayList<>();

  private int runShard;
  private int runByteCount;

  EntryIngester(
      Map<Integer, FollowedShard> shards, ProjectionLayout layout, ShardRecovery recovery) {
    this.shards = shards;
    this.layout = layout;
    this.recovery = recovery;
    // With analyzed text, projecting is nearly 90% of the work. One core is left for the rest.
    int workerCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_WORKER_COUNT);
    pipeline =
        new OrderedPipeline<>(
            "projection",
            workerCount,
            () -> new EntryProjector(layout.projections(), layout.hashSeed()));
  }

  ProjectionLayout getLayout() {
    return layout;
  }

  /** See {@link OrderedPipeline#awaitTasks}. */
  void awaitCalls() {
    submitRun();
    pipeline.awaitTasks();
  }

  @Override
  public void close() {
    pipeline.close();
  }

  @Override
  public TransferResult requestTransfer(int shard, String historyId, long minPosition) {
    awaitCalls();
    TransferResult result = recovery.requestTransfer(shard, historyId, minPosition);
    if (result instanceof TransferResult.Completed) {
      // The projections may have changed during the transfer.
      ShardProjections.changeProjections(getShard(shard), layout.projectionIds(), layout.pool());
    }
    return result;
  }

  @Override
  public void setRetainedByteCount(int shard, long byteCount) {
    getShard(shard).setRetainedByteCount(byteCount);
  }

  @Override
  public void requestCheckpoint(int shard) {
    recovery.requestCheckpoint(shard);
  }

  @Override
  public void updateSchema(int shard, Set<String> memberNames, Set<String> changedMemberNames) {
    changeMembers(
        shard, memberNames, paths -> changedMemberNames.stream().anyMatch(paths::readsMember));
  }

  @Override
  public void addMembers(int shard, Set<String> memberNames, Set<String> addedMemberNames) {
    changeMembers(
        shard, memberNames, paths -> addedMemberNames.stream().anyMatch(paths::readsInitialValue));
  }

  @Override
  public void setSchema(int shard, SourceSchema schema) {
    addSchemaChange(shard, target -> target.getSchema().setSourceSchema(schema));
  }

  @Override
  public boolean containsRecord(int shard, byte[] key, byte[] document) {
    awaitCalls();
    if (readerProjector == null) {
      readerProjector = new EntryProjector(layout.projections(), layout.hashSeed());
    }
    ProjectedEntry entry = readerProjector.projectEntry(shard, Positions.NONE, key, document, 0);
    FollowedShard target = getShard(shard);
    synchronized (target) {
      return entry.matchesLatestVersion(target.getState());
    }
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {
    addCall(shard, target -> target.beginHistory(layout.createShard(historyId, firstPosition)));
  }

  @Override
  public void beginSnapshot(int shard, String historyId, long position, Set<String> memberNames) {
    addCall(
        shard,
        target -> target.beginSnapshot(layout.createShard(historyId, 0), position, memberNames));
  }

  @Override
  public void markUnchanged(int shard, byte[] key) {
    submitRun();
    pipeline.addTask(
        shard,
        key.length,
        projector -> {
          KeyId keyId = projector.hashKey(key);
          return () -> getShard(shard).restorePosition(keyId);
        });
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    if (shard != runShard || run.size() == MAX_RUN_LENGTH || runByteCount >= MAX_RUN_BYTE_COUNT) {
      submitRun();
    }
    runShard = shard;
    runByteCount += ENTRY_BYTE_COUNT + key.length + (document == null ? 0 : document.length);
    run.add(new Entry(position, key, document, commitTimeMillis));
  }

  @Override
  public void appendUndecodableEntry(
      int shard, long position, byte[] key, String reason, long commitTimeMillis) {
    submitRun();
    pipeline.addTask(
        shard,
        ENTRY_BYTE_COUNT + key.length,
        projector -> {
          ProjectedEntry entry =
              projector.rejectEntry(shard, position, key, reason, commitTimeMillis);
          return () -> getShard(shard).appendEntries(List.of(entry));
        });
  }

  @Override
  public void deleteAllRecords(int shard, long position, long commitTimeMillis) {
    addCall(shard, target -> target.deleteAllRecords(position, commitTimeMillis));
  }

  @Override
  public void appendPendingEntry(int shard, long position, byte[] key, byte @Nullable [] document) {
    submitRun();
    pipeline.addTask(
        shard,
        ENTRY_BYTE_COUNT + key.length + (document == null ? 0 : document.length),
        projector -> {
          ProjectedEntry entry = projector.projectEntry(shard, position, key, document, 0);
          return () -> getShard(shard).appendPendingEntry(entry, layout.projectionIds());
        });
  }

  @Override
  public void clearPendingEntries(int shard) {
    addCall(shard, FollowedShard::clearPendingEntries);
  }

  @Override
  public void markOpenTransaction(int shard, OpenTransaction transaction) {
    addCall(shard, target -> target.markOpenTransaction(transaction));
  }

  @Override
  public void markForeignDeletion(int shard) {
    addCall(shard, FollowedShard::markForeignDeletion);
  }

  @Override
  public void markCompacted(int shard, long position) {
    addCall(shard, target -> target.markCompacted(position));
  }

  @Override
  public void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken) {
    recovery.cancelTransfer(shard);
    addCall(shard, target -> target.markSynchronized(head, headRequestedNanos, resumeToken));
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    addCall(
        shard, target -> target.markUnavailable(new Problem(Reason.SOURCE_UNREACHABLE, detail)));
  }

  @Override
  public void markMisconfigured(int shard, String detail) {
    Problem problem = new Problem(Reason.CONFIGURATION_MISMATCH, detail);
    addCall(shard, target -> target.markUnavailable(problem));
  }

  @Override
  public void setScrubProblem(int shard, @Nullable String detail) {
    addCall(
        shard,
        target -> {
          synchronized (target) {
            if (target.getSchema().getFeedLimits().setScrubProblem(detail)) {
              // A renewal would keep the previous result.
              target.getSessions().discardSessions(_ -> true);
            }
          }
        });
  }

  @Override
  public void setUnloggedChanges(int shard, Map<String, Long> positionsByMember) {
    addCall(
        shard,
        target ->
            target
                .getSchema()
                .getFeedLimits()
                .getChangeCheck()
                .setChangePositions(positionsByMember));
  }

  @Override
  public void markRebuilding(int shard, String detail) {
    addCall(shard, target -> target.markUnavailable(new Problem(Reason.REBUILDING, detail)));
  }

  @Override
  public void setCompactionAge(Duration minAge) {
    if (!minAge.equals(compactionAge)) {
      compactionAge = minAge;
      shards.values().forEach(shard -> shard.setCompactionAge(minAge));
    }
  }

  private void changeMembers(int shard, Set<String> memberNames, Predicate<SourcePaths> isStale) {
    List<Integer> staleProjections =
        IntStream.range(0, layout.projections().size())
            .filter(index -> isStale.test(new SourcePaths(layout.projections().get(index))))
            .boxed()
            .toList();
    addSchemaChange(
        shard,
        target -> {
          target.getSchema().setMemberNames(memberNames);
          ShardProjections.invalidateProjections(target, staleProjections::contains);
        });
  }

  private void addSchemaChange(int shard, Consumer<FollowedShard> change) {
    addCall(shard, change.andThen(target -> target.getFeedSender().markDiscontinuity()));
  }

  private void submitRun() {
    if (run.isEmpty()) {
      return;
    }
    int shard = runShard;
    List<Entry> entries = run;
    pipeline.addTask(
        shard,
        runByteCount,
        projector -> {
          List<ProjectedEntry> projected = new ArrayList<>(entries.size());
          entries.forEach(entry -> projected.add(projectEntry(projector, shard, entry)));
          getShard(shard).getPathUsage().addUsage(projector.drainPathUsage());
          return () -> getShard(shard).appendEntries(projected);
        });
    run = new ArrayList<>(entries.size());
    runByteCount = 0;
  }

  private static ProjectedEntry projectEntry(EntryProjector projector, int shard, Entry entry) {
    return projector.projectEntry(
        shard, entry.position(), entry.key(), entry.document(), entry.commitTimeMillis());
  }

  private void addCall(int shard, Consumer<FollowedShard> call) {
    submitRun();
    pipeline.addTask(shard, 0, _ -> () -> call.accept(getShard(shard)));
  }

  private FollowedShard getShard(int shard) {
    return Objects.requireNonNull(shards.get(shard), "the connector delivered an unassigned shard");
  }
}
