package dev.catchup.simulation.node;

import dev.catchup.agent.source.ShardHandle;
import dev.catchup.agent.source.ShardState;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.LogChecks;
import dev.catchup.core.audit.ReplaySearch;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.SourceShard;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.node.SourceAgentNode.Checkpoint;
import dev.catchup.simulation.node.SourceFetch.Cursor;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.spi.Positions;
import dev.catchup.spi.source.Head;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Follows the source for one process of a source agent, as a connector's reader does. */
final class SourceReaderModel {
  private static final long READ_TIMEOUT_MILLIS = 1_000;
  private static final Problem UNREACHABLE = new Problem(Reason.SOURCE_UNREACHABLE, "no response");

  private final SourceAgentNode node;
  private final Cluster cluster;
  private final ShardHandle shard;
  private final SourceKind sourceKind;
  private Cursor cursor = Cursor.NONE;
  private HistoryBounds bounds = HistoryBounds.createComplete("");
  private boolean isBusy;
  private boolean isConnected = true;

  /** The source's state for which a transfer has been requested since the last head. */
  private Cursor requestedCursor = Cursor.NONE;

  private boolean couldPeerTransfer;

  SourceReaderModel(SourceAgentNode node, Cluster cluster, ShardHandle shard) {
    this.node = node;
    this.cluster = cluster;
    this.shard = shard;
    sourceKind = cluster.parameters.sourceKind;
  }

  Cursor getCursor() {
    return cursor;
  }

  HistoryBounds getBounds() {
    return bounds;
  }

  /** Returns false from a read that failed until the next one. */
  boolean isConnected() {
    return isConnected;
  }

  void setBounds(HistoryBounds newBounds) {
    bounds = newBounds;
  }

  void resumeFrom(Checkpoint checkpoint, int slotId) {
    cursor = checkpoint.cursor().withSlotId(slotId);
    bounds = checkpoint.bounds();
  }

  void readSource() {
    couldPeerTransfer = couldPeerTransfer && canPeerTransfer();
    if (isBusy) {
      return;
    }
    isBusy = true;
    long requestedNanos = node.readNanos();
    Cursor from = cursor;
    cluster.network.<SourceFetch>call(
        node,
        cluster.source,
        READ_TIMEOUT_MILLIS,
        respond -> respond.accept(SourceFetch.fetchEntries(cluster, from)),
        response -> node.finishRead(() -> acceptResponse(response, requestedNanos)));
    for (AuditSession session : shard.call(state -> state.getRounds().streamSessions().toList())) {
      LogChecks checks = session.getLogChecks();
      if (checks.listPendingPositions(1).length > 0) {
        lookUpEntries(checks);
      }
      checks
          .getReplaySearch()
          .planRead()
          .ifPresent(read -> readPage(checks.getReplaySearch(), read));
    }
  }

  private void readPage(ReplaySearch search, ReplaySearch.Read read) {
    SourceLog log = cluster.source.getLog(cursor.historyId());
    cluster.network.<List<LogEntry>>call(
        node,
        cluster.source,
        READ_TIMEOUT_MILLIS,
        respond ->
            respond.accept(
                log.listEntriesAbove(read.fromPosition() - 1).stream()
                    .takeWhile(entry -> entry.position() <= read.toPosition())
                    .filter(entry -> !log.isCompacted(entry) && !log.isDiscarded(entry))
                    .toList()),
        response ->
            response.ifPresent(
                entries ->
                    search.recordRead(
                        read,
                        read.toPosition(),
                        read.fromPosition() > log.getTrimmedThrough(),
                        entries.stream().map(SourceReaderModel::createVersion).toList())));
  }

  private static ReplaySearch.Version createVersion(LogEntry entry) {
    long[] fingerprints = computeFingerprints(entry);
    return new ReplaySearch.Version(
        Keys.getId(entry.key()), fingerprints == null ? Fingerprints.ABSENT : fingerprints[0]);
  }

  private void acceptResponse(Optional<SourceFetch> response, long requestedNanos) {
    isBusy = false;
    isConnected = response.isPresent();
    response.ifPresentOrElse(
        fetch -> acceptFetch(fetch, requestedNanos),
        () -> shard.run(state -> state.markUnavailable(UNREACHABLE)));
  }

  private void lookUpEntries(LogChecks checks) {
    long[] positions = checks.listPendingPositions(Integer.MAX_VALUE);
    cluster.network.<long[]>call(
        node,
        cluster.source,
        READ_TIMEOUT_MILLIS,
        respond ->
            respond.accept(
                LongStream.of(positions).filter(cluster.source.getLog()::lacksEntryAt).toArray()),
        response -> response.ifPresent(removed -> checks.recordLookup(positions, removed)));
  }

  private void acceptFetch(SourceFetch fetch, long requestedNanos) {
    HistoryBounds start = fetch.start();
    Cursor next = fetch.cursor();
    if (start != null && !requestedCursor.equals(next.withPosition(0))) {
      requestTransfer(next, sourceKind.isTable() ? next.position() : start.trimmedThrough());
      return;
    }
    boolean isSnapshot = start != null && sourceKind.isTable();
    if (start != null) {
      beginHistory(start);
    }
    shard.run(
        state ->
            fetch.entries().forEach(entry -> appendEntry(state, entry, isSnapshot ? next : null)));
    if (fetch.compactedThrough() != Positions.NONE) {
      shard.run(state -> state.markCompacted(fetch.compactedThrough()));
      bounds = isSnapshot ? bounds : bounds.withCompactedThrough(fetch.compactedThrough());
    }
    cursor = next;
    requestedCursor = Cursor.NONE;
    shard.run(state -> state.acceptHead(new Head(next.position(), requestedNanos, "", List.of())));
  }

  /** The reader of a table first creates its slot, which keeps the entries above the head. */
  private void requestTransfer(Cursor next, long minPosition) {
    isBusy = true;
    requestedCursor = next.withPosition(0);
    couldPeerTransfer = canPeerTransfer();
    node.releaseEntriesThrough(next.position());
    node.getPeerLink()
        .requestTransfer(
            next.historyId(),
            minPosition,
            result -> {
              isBusy = false;
              result
                  .filter(
                      transfer ->
                          transfer.checkpoint().cursor().historyId().equals(next.historyId()))
                  .filter(transfer -> transfer.checkpoint().cursor().position() >= minPosition)
                  .ifPresent(
                      transfer -> {
                        cluster.scheduler.trace(
                            () -> node.getName() + " adopts " + transfer.checkpoint());
                        transfer.state().replaceState();
                        resumeFrom(transfer.checkpoint(), next.slotId());
                        couldPeerTransfer = false;
                      });
            });
  }

  /** A hole that the peer could have filled excuses nothing. */
  private void beginHistory(HistoryBounds start) {
    boolean wasAvoidable = couldPeerTransfer && canPeerTransfer();
    bounds = wasAvoidable ? node.getPeer().getBounds() : start;
    cluster.getObserver().observeSnapshot(bounds.snapshotPosition());
    cluster.scheduler.trace(
        () -> node.getName() + " begins " + start + ", avoidable=" + wasAvoidable);
    SourceShard records =
        new SourceShard(start.historyId(), start.trimmedThrough() + 1, 1, node.createPool());
    if (sourceKind.isTable()) {
      node.releaseEntriesThrough(start.snapshotPosition());
      shard.run(state -> state.beginSnapshot(records, start.snapshotPosition(), Set.of()));
    } else {
      shard.run(state -> state.beginHistory(records));
    }
  }

  private boolean canPeerTransfer() {
    SourceAgentNode peer = node.getPeer();
    return cluster.network.isConnected(node, peer)
        && cluster.network.isConnected(peer, cluster.source)
        && peer.isReadingSource()
        && SourceFetch.canContinue(cluster, peer.getCursor());
  }

  /** Adds an entry, or the row that it left in the snapshot at {@code snapshot}. */
  private void appendEntry(ShardState state, LogEntry entry, @Nullable Cursor snapshot) {
    state.appendEntry(
        snapshot == null ? entry.position() : snapshot.position(),
        Keys.getId(entry.key()),
        Keys.encodeKey(entry.key()),
        computeFingerprints(entry),
        snapshot == null ? entry.wallMillis() : cluster.source.readWallMillis());
    if (snapshot == null && cluster.source.getLog().isKeyUpdate(entry.position())) {
      state.getRecords().markKeyUpdate(Keys.getId(entry.key()));
    }
    if (snapshot != null
        && cursor.historyId().equals(snapshot.historyId())
        && entry.position() <= cursor.position()) {
      state.getRecords().restorePosition(Keys.getId(entry.key()));
    }
  }

  private static long @Nullable [] computeFingerprints(LogEntry entry) {
    return switch (entry.operation()) {
      case DELETE -> null;
      case UNDECODABLE_WRITE -> new long[] {Fingerprints.UNDECODABLE};
      case WRITE, FILTERED_WRITE ->
          new long[] {entry.row().values().stream().mapToLong(Fingerprints::computeRowTerm).sum()};
    };
  }
}
