package dev.catchup.testbed.copyhost.fault;

import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.FaultResponse;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.copyhost.apply.ArmedFaults;
import dev.catchup.testbed.copyhost.apply.KeyMatcher;
import dev.catchup.testbed.copyhost.apply.ViewApplier;
import dev.catchup.testbed.copyhost.apply.ViewShard;
import dev.catchup.testbed.copyhost.source.SourceLog;
import dev.catchup.testbed.copyhost.store.RecordWrite;
import dev.catchup.testbed.copyhost.store.ViewStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Performs the data faults of one view. Thread-safe. */
public final class FaultInjector {
  private final ViewApplier applier;
  private final RecordDamager damager;
  private final SourceRewriter rewriter;

  private interface ShardAction {
    void run(ViewShard shard) throws IOException;
  }

  public FaultInjector(ViewApplier applier, SourceLog source, KeyMatcher keyMatcher) {
    this.applier = applier;
    damager = new RecordDamager(applier, keyMatcher);
    rewriter = new SourceRewriter(applier, source);
  }

  public FaultResponse injectFault(FaultRequest request) throws IOException {
    if (request.kind() != DataFaultKind.ADD_SHARD) {
      request.shards().forEach(applier::getShard);
    }
    long totalCount = (long) request.count() * request.shards().size();
    return switch (request.kind()) {
      case SKIP_ENTRY, SKIP_DELETE, SKIP_KEY, CRASH_AFTER_CURSOR ->
          changeShards(request, 0, shard -> armSkip(request, shard));
      case DELAY_APPLY, STALL_WORKER ->
          changeShards(request, 0, shard -> armWindow(request, shard));
      case DELETE_RECORD, CORRUPT_RECORD, DUPLICATE_RECORD, FLIP_STORED_BIT ->
          damageRecords(request);
      case INSERT_UNEXPECTED_RECORD ->
          changeCursors(request, totalCount, shard -> insertUnexpectedRecords(request, shard));
      case REWIND_WATERMARK -> changeCursors(request, 0, shard -> rewindWatermark(request, shard));
      case ADVANCE_WATERMARK ->
          changeCursors(request, 0, shard -> advanceWatermark(request, shard));
      case SOURCE_FAILOVER ->
          changeCursors(request, totalCount, shard -> applyUncommittedEntries(request, shard));
      case RESTORE_OLD_SNAPSHOT -> createResponse(rewriter.restoreSnapshot(request));
      case REPAIR -> createResponse(rewriter.repairRecords(request.shards(), request.count()));
      case ADD_SHARD -> addShards(request);
      case DROP_SHARD -> changeShards(request, 0, shard -> applier.removeShard(shard.getId()));
    };
  }

  public FaultResponse resyncKeys(int shard, List<String> keys) throws IOException {
    return createResponse(rewriter.resyncKeys(shard, keys));
  }

  private FaultResponse changeShards(FaultRequest request, long recordCount, ShardAction action)
      throws IOException {
    applier.runExclusive(
        () -> {
          for (int shard : request.shards()) {
            action.run(applier.getShard(shard));
          }
        });
    return createResponse(recordCount);
  }

  /** Publishes before the next cycle, which would otherwise hide the change. */
  private FaultResponse changeCursors(FaultRequest request, long recordCount, ShardAction action)
      throws IOException {
    applier.runExclusive(
        () -> {
          changeShards(request, recordCount, action);
          applier.publishWatermarks();
        });
    return createResponse(recordCount);
  }

  private FaultResponse damageRecords(FaultRequest request) throws IOException {
    long recordCount = 0;
    Map<Integer, Integer> shortfallByShard = new HashMap<>();
    for (int shard : request.shards()) {
      int damagedCount = damager.damageRecords(request, shard);
      recordCount += damagedCount;
      if (damagedCount < request.count()) {
        shortfallByShard.put(shard, request.count() - damagedCount);
      }
    }
    // A replay after a kill must not undo the damage.
    applier.publishWatermarks();
    return new FaultResponse(recordCount, shortfallByShard);
  }

  private static void armSkip(FaultRequest request, ViewShard shard) throws IOException {
    ArmedFaults.Skip skip =
        new ArmedFaults.Skip(
            request.faultId(),
            request.kind(),
            request.pick(),
            Set.copyOf(request.keys()),
            request.count());
    shard.saveFaults(shard.getFaults().withSkip(skip));
  }

  private static void armWindow(FaultRequest request, ViewShard shard) throws IOException {
    boolean isStall = request.kind() == DataFaultKind.STALL_WORKER;
    ArmedFaults.Window window =
        new ArmedFaults.Window(
            System.nanoTime() + request.duration().toNanos(),
            isStall ? 0 : request.offset().toMillis(),
            request.clockOffsetMillis(),
            isStall ? request.count() : 0);
    shard.saveFaults(shard.getFaults().withWindow(window));
  }

  private void insertUnexpectedRecords(FaultRequest request, ViewShard shard) throws IOException {
    long position = Math.max(0, shard.computeCursor().resumePosition());
    damager.insertUnexpectedRecords(request, shard.getId(), position, 0);
  }

  private static void rewindWatermark(FaultRequest request, ViewShard shard) throws IOException {
    shard.rewindCursor(shard.computeCursor().watermark() - request.count());
  }

  /** Returns the first position that the cursor passed over. */
  private long advanceWatermark(FaultRequest request, ViewShard shard) throws IOException {
    long first = Math.max(shard.getTakenPosition(), shard.getFaults().dropThrough()) + 1;
    long last = first + request.count() - 1;
    applier
        .getStore()
        .journalOperations(
            journal -> {
              for (long position = first; position <= last; position++) {
                journal.addSkipped(shard.getId(), position, request.faultId());
              }
            });
    shard.saveFaults(shard.getFaults().withDropThrough(last));
    return first;
  }

  private void applyUncommittedEntries(FaultRequest request, ViewShard shard) throws IOException {
    damager.insertUnexpectedRecords(request, shard.getId(), advanceWatermark(request, shard), 1);
  }

  /** Removes what an earlier ownership left, so that the view-shard is built from nothing. */
  private FaultResponse addShards(FaultRequest request) throws IOException {
    ViewStore store = applier.getStore();
    for (int shard : request.shards()) {
      applier.runExclusive(
          () -> {
            applier.addShard(shard, null);
            applier.getShard(shard).rewindCursor(-1);
            applier.publishWatermarks();
            Map<String, RecordWrite> removals = new HashMap<>();
            store.scanShard(
                shard,
                row ->
                    removals.put(
                        row.key(),
                        RecordWrite.createRemoval(shard, row.key(), -1, Damage.NO_FAULT)));
            store.writeRecords(List.copyOf(removals.values()));
          });
    }
    return createResponse(0);
  }

  private static FaultResponse createResponse(long recordCount) {
    return new FaultResponse(recordCount, Map.of());
  }
}
