package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SearchScope;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.connector.opensearch.search.SnapshotFactory;
import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * One re-read of the documents that the followers held when the pass began. Whatever a follower
 * reads later is newer than the pass, and needs no re-read.
 */
final class ScrubPass {
  private record Task(ReplicaFollower replica, SearchScope scope, long endSeqNo) {}

  private final SnapshotFactory snapshots;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private final long passByteCount;
  private long nextSeqNo;

  ScrubPass(SnapshotFactory snapshots, List<ShardFollower> shards) {
    this.snapshots = snapshots;
    for (ShardFollower shard : shards) {
      shard
          .getReplicas()
          .forEach(
              replica ->
                  tasks.add(new Task(replica, shard.getScope(), replica.getHighestSeqNo() + 1)));
    }
    passByteCount =
        tasks.stream().mapToLong(task -> task.replica().getTable().getByteCount()).sum();
  }

  boolean isComplete() {
    return tasks.isEmpty();
  }

  /** Retires a follower if a document has changed without a new sequence number. */
  ScrubStep scrubDocuments(long maxByteCount) throws IOException {
    long byteCount = 0;
    Task task = tasks.peek();
    if (task != null) {
      ReplicaFollower replica = task.replica();
      List<DocumentSize> documents =
          replica.isRetired()
              ? List.of()
              : replica
                  .getTable()
                  .listDocuments(new SeqNoRange(nextSeqNo, task.endSeqNo()), maxByteCount);
      if (!documents.isEmpty()) {
        compareDocuments(replica, task.scope(), documents);
        nextSeqNo = documents.getLast().seqNo() + 1;
      }
      byteCount = documents.stream().mapToLong(DocumentSize::byteCount).sum();
      if (byteCount < maxByteCount) {
        tasks.remove();
        nextSeqNo = 0;
      }
    }
    return new ScrubStep(byteCount, passByteCount, isComplete());
  }

  private void compareDocuments(
      ReplicaFollower replica, SearchScope scope, List<DocumentSize> documents) throws IOException {
    try (ReplicaSnapshot snapshot = snapshots.openSnapshot(replica.getReplica(), scope)) {
      snapshot.fetchDocuments(
          documents,
          document -> {
            if (replica.getTable().hasConflict(document)) {
              replica.markRetired();
            }
            nextSeqNo = document.seqNo() + 1;
          });
    }
  }
}
