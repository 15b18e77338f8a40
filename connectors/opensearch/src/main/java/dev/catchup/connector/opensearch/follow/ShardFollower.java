package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.document.Document;
import dev.catchup.connector.opensearch.metadata.IndexState;
import dev.catchup.connector.opensearch.metadata.ReplicaStats;
import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SnapshotFactory;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Follows the audited replicas of one index shard, while they come and go. */
final class ShardFollower {
  private final int indexShard;
  private final RowEmitter emitter;
  private final SnapshotFactory snapshots;
  private final ReplicaMerger merger;

  /** The primary comes first, if it is audited. */
  private volatile List<ReplicaFollower> replicas = List.of();

  ShardFollower(int indexShard, RowEmitter emitter, SnapshotFactory snapshots) {
    this.indexShard = indexShard;
    this.emitter = emitter;
    this.snapshots = snapshots;
    merger = new ReplicaMerger(emitter);
  }

  List<ReplicaFollower> getReplicas() {
    return replicas;
  }

  void readReplicas(IndexState state) throws IOException {
    List<ReplicaStats> stats = state.getStats().get(indexShard);
    replaceFollowers(stats);
    for (int i = 0; i < stats.size(); i++) {
      readReplica(replicas.get(i), stats.get(i), state);
    }
  }

  /**
   * Must follow {@link #readReplicas} of every shard, whose reads one later request then bounds.
   */
  void emitRows(IndexState state, CopySink sink) throws IOException {
    merger.emitRows(replicas, () -> state.fetchMaxSeqNo(indexShard), sink);
  }

  void listKeys(int sourceShard, Consumer<String> consumer) throws IOException {
    for (int i = 0; i < replicas.size(); i++) {
      List<ReplicaFollower> earlierReplicas = replicas.subList(0, i);
      List<DocumentSize> documents =
          replicas.get(i).getTable().listRows().stream()
              .filter(row -> row.sourceShard() == sourceShard)
              .filter(
                  row ->
                      earlierReplicas.stream()
                          .allMatch(replica -> replica.getTable().findRow(row.rowId()) == null))
              .map(Row::getSize)
              .toList();
      if (!documents.isEmpty()) {
        try (ReplicaSnapshot snapshot = snapshots.openSnapshot(replicas.get(i).getReplica())) {
          snapshot.fetchIds(documents, consumer);
        }
      }
    }
  }

  /** Returns the oldest version that a replica shows; several if their contents differ. */
  List<RowFields> readRecord(int sourceShard, String id) throws IOException {
    KeyId rowId = emitter.computeRowId(indexShard, id);
    List<Document> documents = new ArrayList<>();
    for (ReplicaFollower replica : replicas) {
      if (replica.getTable().findRow(rowId) != null) {
        try (ReplicaSnapshot snapshot = snapshots.openSnapshot(replica.getReplica())) {
          documents.addAll(snapshot.fetchDocumentsWithId(id));
        }
      }
    }
    long oldestSeqNo = documents.stream().mapToLong(Document::seqNo).min().orElse(0);
    return documents.stream()
        .filter(
            document -> document.seqNo() == oldestSeqNo && document.sourceShard() == sourceShard)
        .map(emitter::hashFields)
        .distinct()
        .toList();
  }

  private void replaceFollowers(List<ReplicaStats> stats) {
    List<ReplicaFollower> nextReplicas = stats.stream().map(this::findOrCreateFollower).toList();
    if (!nextReplicas.equals(replicas)) {
      for (ReplicaFollower replica : replicas) {
        // Also a replica that stays may hold a document which a new one lacks.
        replica.getTable().listRows().forEach(row -> merger.markChanged(row.rowId()));
        if (!nextReplicas.contains(replica)) {
          replica.markRetired();
        }
      }
      replicas = nextReplicas;
    }
  }

  private ReplicaFollower findOrCreateFollower(ReplicaStats stats) {
    return replicas.stream()
        .filter(replica -> replica.canContinue(stats))
        .findFirst()
        .orElseGet(() -> new ReplicaFollower(stats, emitter, merger::markChanged));
  }

  private void readReplica(ReplicaFollower replica, ReplicaStats stats, IndexState state)
      throws IOException {
    RefreshTracker tracker = replica.getRefreshTracker();
    boolean copiesSegments =
        state.getSettings().hasSegmentReplication() && !stats.replica().isPrimary();
    boolean isSearchable =
        !copiesSegments
            && (tracker.isUnchanged(stats)
                || (stats.isDrained() && state.getSegments().areSegmentsSearchable(stats)));
    try (ReplicaSnapshot snapshot = snapshots.openSnapshot(stats.replica())) {
      replica.readChanges(snapshot, stats);
    }
    if (copiesSegments) {
      ReplicaFollower primary = replicas.getFirst();
      tracker.followPrimary(
          primary.getRefreshTracker(),
          primary.getTable().getSummary().equals(replica.getTable().getSummary()),
          replica.getHighestSeqNo());
    } else {
      tracker.addSample(
          new RefreshTracker.Sample(state.getStartNanos(), stats),
          isSearchable,
          replica.getHighestSeqNo());
    }
  }
}
