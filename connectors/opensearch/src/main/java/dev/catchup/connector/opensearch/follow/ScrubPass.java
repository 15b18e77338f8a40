package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.files.FileVerifier;
import dev.catchup.connector.opensearch.files.FileVerifier.DamagedFile;
import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SearchScope;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.connector.opensearch.search.SnapshotFactory;
import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One check of what the followers held when the pass began. Whatever a follower reads later is
 * newer than the pass. A replica on this host is read again only if a file fails its checksum.
 */
final class ScrubPass {
  private record Task(
      ReplicaFollower replica, SearchScope scope, long endSeqNo, @Nullable FileVerifier files) {}

  private final SnapshotFactory snapshots;
  private final LocalFiles localFiles;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private long passByteCount;
  private long nextSeqNo;
  private Set<DamagedFile> damagedFiles = Set.of();
  private boolean hasChangedDocument;

  ScrubPass(SnapshotFactory snapshots, LocalFiles localFiles, List<ShardFollower> shards)
      throws IOException {
    this.snapshots = snapshots;
    this.localFiles = localFiles;
    for (ShardFollower shard : shards) {
      for (ReplicaFollower replica : shard.getReplicas()) {
        Path directory = localFiles.findDirectory(replica.getStats()).orElse(null);
        FileVerifier files = directory == null ? null : new FileVerifier(directory);
        tasks.add(new Task(replica, shard.getScope(), replica.getHighestSeqNo() + 1, files));
        passByteCount +=
            files == null ? replica.getTable().getByteCount() : files.getTotalByteCount();
      }
    }
  }

  boolean isComplete() {
    return tasks.isEmpty();
  }

  ScrubStep scrubStorage(long maxByteCount) throws IOException {
    Task task = tasks.peek();
    long byteCount = 0;
    if (task != null) {
      FileVerifier files = task.files();
      if (files != null && !files.isComplete()) {
        byteCount = files.verifyBytes(maxByteCount);
      } else if (files != null && damagedFiles.isEmpty()) {
        damagedFiles = task.replica().isRetired() ? Set.of() : files.getDamagedFiles();
        if (damagedFiles.isEmpty()) {
          finishTask();
        }
      } else {
        byteCount = scrubDocuments(task, maxByteCount);
      }
    }
    return new ScrubStep(byteCount, passByteCount, isComplete());
  }

  /** Retires a follower if a document has changed without a new sequence number. */
  private long scrubDocuments(Task task, long maxByteCount) throws IOException {
    ReplicaFollower replica = task.replica();
    List<DocumentSize> documents =
        replica.isRetired()
            ? List.of()
            : replica
                .getTable()
                .listDocuments(new SeqNoRange(nextSeqNo, task.endSeqNo()), maxByteCount);
    if (!documents.isEmpty()) {
      try (ReplicaSnapshot snapshot = snapshots.openSnapshot(replica.getReplica(), task.scope())) {
        snapshot.fetchDocuments(
            documents,
            document -> {
              if (replica.getTable().hasConflict(document)) {
                hasChangedDocument = true;
                replica.markRetired();
              }
              nextSeqNo = document.seqNo() + 1;
            });
      }
      nextSeqNo = documents.getLast().seqNo() + 1;
    }
    long byteCount = documents.stream().mapToLong(DocumentSize::byteCount).sum();
    if (byteCount < maxByteCount) {
      finishTask();
    }
    return byteCount;
  }

  private void finishTask() {
    ReplicaFollower replica = tasks.remove().replica();
    replica.requestFullComparison();
    localFiles.recordDamage(replica.getReplica(), damagedFiles, hasChangedDocument);
    nextSeqNo = 0;
    damagedFiles = Set.of();
    hasChangedDocument = false;
  }
}
