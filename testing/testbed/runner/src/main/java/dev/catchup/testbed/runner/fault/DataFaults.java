package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.FaultResponse;
import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.runner.cluster.Placement;
import dev.catchup.testbed.runner.load.WriteKind;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Has the copy hosts perform faults, and requests the source writes that those faults need. */
final class DataFaults {
  /** The most records that are written for one shard and fault, where a count may mean "all". */
  private static final int MAX_REQUESTED_WRITE_COUNT = 10_000;

  private final FaultContext context;
  private final NodeFaults nodeFaults;
  private final CopyHostControl control;
  private final Placement placement;

  private interface HostAction {
    void run(Node copyHost, List<Integer> shards) throws IOException, InterruptedException;
  }

  DataFaults(FaultContext context, NodeFaults nodeFaults) {
    this.context = context;
    this.nodeFaults = nodeFaults;
    control = new CopyHostControl(context.cluster(), context.tasks());
    placement = context.cluster().getPlacement();
  }

  /** Arms the appliers, then requests the entries to drop, so that an idle shard has some too. */
  void skipEntries(Firing firing) throws IOException, InterruptedException {
    Fault fault = firing.fault();
    int writeCount = Math.min(fault.getCountOrOne(), MAX_REQUESTED_WRITE_COUNT);
    Optional<WriteKind> writeKind = chooseWriteKind(fault);
    recordRequest(firing);
    runOnOwners(
        firing.getView(),
        firing.shards(),
        (copyHost, shards) -> {
          if (writeKind.equals(Optional.of(WriteKind.COLD_DELETE))) {
            writeAndWait(
                firing,
                copyHost,
                shards,
                shard -> context.load().prepareColdDeletes(shard, writeCount));
          }
          control.injectFault(copyHost, createRequest(firing, shards, fault.getCountOrOne()));
          writeKind.ifPresent(
              kind ->
                  shards.forEach(
                      shard -> {
                        var _ = context.load().requestWrites(shard, kind, writeCount);
                      }));
          if (fault.kind() == FaultKind.CRASH_AFTER_CURSOR) {
            context
                .tasks()
                .startTask(firing.describeFiring(), () -> killAfterSkip(firing, copyHost, shards));
          }
        });
  }

  private void killAfterSkip(Firing firing, Node copyHost, List<Integer> shards)
      throws IOException, InterruptedException {
    if (control.waitForProgress(
        copyHost, firing.getView(), shards, progress -> progress.pendingSkipCount() == 0)) {
      nodeFaults.killNode(firing, copyHost, _ -> {});
    }
  }

  /** Damages stored records; a shard with too few of the chosen kind first gets more written. */
  void damageRecords(Firing firing) throws IOException, InterruptedException {
    recordRequest(firing);
    runOnOwners(
        firing.getView(),
        firing.shards(),
        (copyHost, shards) -> {
          FaultResponse response =
              control.injectFault(
                  copyHost, createRequest(firing, shards, firing.fault().getCountOrOne()));
          response
              .shortfallByShard()
              .forEach(
                  (shard, shortfall) ->
                      context
                          .tasks()
                          .startTask(
                              firing.describeFiring(),
                              () -> damageNewRecords(firing, copyHost, shard, shortfall)));
        });
  }

  private void damageNewRecords(Firing firing, Node copyHost, int shard, int shortfall)
      throws IOException, InterruptedException {
    Fault fault = firing.fault();
    Optional<WriteKind> writeKind = chooseWriteKind(fault);
    boolean isCold = fault.pick() == KeyPick.COLD;
    // With another pick, a count above the shard's size means all of its records.
    if (writeKind.isPresent() && (isCold || shortfall == fault.getCountOrOne())) {
      int count = isCold ? Math.min(shortfall, MAX_REQUESTED_WRITE_COUNT) : 1;
      if (writeAndWait(
          firing,
          copyHost,
          List.of(shard),
          _ -> context.load().requestWrites(shard, writeKind.get(), count))) {
        control.injectFault(copyHost, createRequest(firing, List.of(shard), count));
      }
    }
  }

  /** Performs a fault that may leave entries unapplied below the watermark. */
  void moveCursor(Firing firing) throws IOException, InterruptedException {
    recordRequest(firing);
    sendToOwners(firing);
  }

  /** Performs a fault that needs no source write and no entry in the fault log. */
  void sendToOwners(Firing firing) throws IOException, InterruptedException {
    runOnOwners(
        firing.getView(),
        firing.shards(),
        (copyHost, shards) ->
            control.injectFault(
                copyHost, createRequest(firing, shards, firing.fault().getCountOrOne())));
  }

  void repairRecords(Firing firing) throws IOException, InterruptedException {
    Fault fault = firing.fault();
    int count = requireNonNullElse(fault.count(), 0);
    for (View view : firing.listViews()) {
      runOnOwners(
          view,
          firing.shards(),
          (copyHost, shards) ->
              control.injectFault(
                  copyHost,
                  FaultRequest.create(
                      firing.id(), DataFaultKind.REPAIR, view, shards, count, fault.pick())));
    }
  }

  void moveShards(Firing firing) throws IOException, InterruptedException {
    Node newOwner = nodeFaults.listPossibleTargets(firing).getFirst();
    View view = firing.getView();
    Map<Node, List<Integer>> shardsByOldOwner =
        new HashMap<>(placement.groupByOwner(view, firing.shards()));
    shardsByOldOwner.remove(newOwner);
    List<Integer> movedShards = shardsByOldOwner.values().stream().flatMap(List::stream).toList();
    control.injectFault(
        newOwner,
        FaultRequest.create(
            firing.id(), DataFaultKind.ADD_SHARD, view, movedShards, 0, KeyPick.RANDOM));
    for (int shard : movedShards) {
      placement.setOwner(view, shard, newOwner);
      context.events().accept(placement.createOwnerEvent(view, shard));
    }
    context.cluster().rewriteAuditorConfig();
    // An old owner that is down starts without the shards, because it gets the new placement.
    shardsByOldOwner.forEach(
        (oldOwner, shards) ->
            context
                .tasks()
                .startTask(
                    firing.describeFiring(),
                    () -> control.dropShards(oldOwner, firing.id(), view, shards)));
  }

  /** Returns false if the run ended before the view had applied the requested writes. */
  private boolean writeAndWait(
      Firing firing,
      Node copyHost,
      List<Integer> shards,
      Function<Integer, CompletableFuture<Long>> requester)
      throws IOException, InterruptedException {
    Map<Integer, CompletableFuture<Long>> positions =
        shards.stream().collect(Collectors.toMap(shard -> shard, requester));
    return control.waitForProgress(
        copyHost,
        firing.getView(),
        shards,
        progress ->
            progress.appliedPosition()
                >= requireNonNull(positions.get(progress.shard())).getNow(Long.MAX_VALUE));
  }

  /** Returns the write that the fault's pick matches; only the workload rewrites damaged keys. */
  private static Optional<WriteKind> chooseWriteKind(Fault fault) {
    boolean isDelete = fault.kind() == FaultKind.SKIP_DELETE;
    return switch (fault.pick()) {
      case RANDOM -> Optional.of(isDelete ? WriteKind.DELETE : WriteKind.UPDATE);
      case COLD -> Optional.of(isDelete ? WriteKind.COLD_DELETE : WriteKind.COLD_INSERT);
      case HOT -> Optional.of(isDelete ? WriteKind.HOT_DELETE : WriteKind.HOT_UPDATE);
      case SAME -> Optional.empty();
    };
  }

  private void runOnOwners(View view, List<Integer> shards, HostAction action)
      throws IOException, InterruptedException {
    Concurrency.runForEach(
        placement.groupByOwner(view, shards).entrySet(),
        owner -> action.run(owner.getKey(), owner.getValue()));
  }

  private FaultRequest createRequest(Firing firing, List<Integer> shards, int count) {
    Fault fault = firing.fault();
    Duration offset =
        requireNonNullElse(fault.delay(), requireNonNullElse(fault.age(), Duration.ZERO));
    return FaultRequest.create(
            firing.id(),
            DataFaultKind.valueOf(fault.kind().name()),
            firing.getView(),
            shards,
            count,
            fault.pick())
        .withTiming(offset, context.getDurationOrRestOfRun(fault));
  }

  private void recordRequest(Firing firing) {
    for (int shard : firing.shards()) {
      context
          .events()
          .accept(
              new RunEvent.FaultRequested(
                  MonotonicClock.getNanos(),
                  firing.id(),
                  firing.getKindName(),
                  firing.getView().getName(),
                  shard));
    }
  }
}
