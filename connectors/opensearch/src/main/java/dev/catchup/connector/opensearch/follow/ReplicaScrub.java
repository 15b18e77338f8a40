package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.document.DocumentParser;
import dev.catchup.connector.opensearch.files.FileVerifier;
import dev.catchup.connector.opensearch.files.FileVerifier.DamagedFile;
import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SearchScope;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.connector.opensearch.search.SnapshotFactory;
import dev.catchup.connector.support.file.ScrubQueue;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ScrubCoverage.Check;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One check of what a follower held when the pass began. Whatever it reads later is newer than the
 * pass. A replica on this host is read again only if a file fails its checksum, or if the
 * definition of a field has changed.
 */
final class ReplicaScrub implements ScrubQueue.Task {
  /** Of all replicas in one pass. Bounds the time that a scrub of local files takes for terms. */
  private static final long MAX_TERM_BYTE_COUNT = 2 << 20;

  private final SnapshotFactory snapshots;
  private final LocalFiles localFiles;
  private final ReplicaFollower replica;
  private final SearchScope scope;
  private final long endSeqNo;
  private final long maxTermByteCount;
  private final Set<DamagedFile> damagedFiles = new HashSet<>();
  private final Set<Long> outdatedHashes = new HashSet<>();
  private Set<Long> presentHashes = Set.of();
  private boolean hasLocalFiles;
  private long nextSeqNo;
  private boolean hasChangedDocument;
  private boolean isComplete;

  private ReplicaScrub(
      SnapshotFactory snapshots,
      LocalFiles localFiles,
      ReplicaFollower replica,
      SearchScope scope,
      long maxTermByteCount) {
    this.maxTermByteCount = maxTermByteCount;
    this.snapshots = snapshots;
    this.localFiles = localFiles;
    this.replica = replica;
    this.scope = scope;
    endSeqNo = replica.getHighestSeqNo() + 1;
  }

  /** Lists for each replica its local files, and then its documents. */
  static List<ScrubQueue.Task> planPass(
      RestClient client,
      SnapshotFactory snapshots,
      LocalFiles localFiles,
      List<ShardFollower> shards)
      throws IOException {
    List<ScrubQueue.Task> tasks = new ArrayList<>();
    int replicaCount = shards.stream().mapToInt(shard -> shard.getReplicas().size()).sum();
    for (ShardFollower shard : shards) {
      for (ReplicaFollower replica : shard.getReplicas()) {
        ReplicaScrub scrub =
            new ReplicaScrub(
                snapshots,
                localFiles,
                replica,
                shard.getScope(),
                MAX_TERM_BYTE_COUNT / Math.max(1, replicaCount));
        Path directory = localFiles.findDirectory(replica.getStats()).orElse(null);
        scrub.compareMapping(client);
        if (directory != null) {
          scrub.hasLocalFiles = true;
          tasks.addAll(FileVerifier.listTasks(directory, scrub.damagedFiles::add));
        }
        tasks.add(scrub);
      }
    }
    return tasks;
  }

  @Override
  public long getByteCount() {
    return hasLocalFiles && outdatedHashes.isEmpty() ? 0 : replica.getTable().getByteCount();
  }

  @Override
  public long verifyBytes(long maxByteCount) throws IOException {
    if (nextSeqNo == 0 && replica.isRetired()) {
      damagedFiles.clear(); // The files may have been those of its successor.
    }
    boolean needsDocuments =
        !replica.isRetired()
            && !(hasLocalFiles && damagedFiles.isEmpty() && outdatedHashes.isEmpty());
    long byteCount = needsDocuments ? verifyDocuments(maxByteCount) : 0;
    if (byteCount < maxByteCount) {
      // The files' checksums show any later change of the terms.
      boolean areTermsChecked =
          hasLocalFiles && replica.getTermRotation().getCursor().lastPassEndMillis() != 0;
      if (!replica.isRetired() && !areTermsChecked) {
        rotateTermCheck();
      }
      isComplete = true;
      if (!outdatedHashes.isEmpty()) {
        replica.getDefinitionHashes().addAll(presentHashes);
        replica.getDefinitionHashes().removeAll(outdatedHashes);
      }
      replica.getTermAudit().requestSample();
      replica.requestFullComparison();
      localFiles.recordDamage(replica.getReplica(), damagedFiles, hasChangedDocument);
    }
    return byteCount;
  }

  @Override
  public boolean isComplete() {
    return isComplete;
  }

  /** Says when the terms of all documents were last checked, which takes many passes. */
  static ScrubCoverage describeCoverage(LocalFiles localFiles, List<ReplicaFollower> replicas)
      throws IOException {
    long passEndMillis =
        replicas.stream()
            .mapToLong(replica -> replica.getTermRotation().getCursor().lastPassEndMillis())
            .min()
            .orElse(0);
    boolean hasFiles = true;
    for (ReplicaFollower replica : replicas) {
      hasFiles &= localFiles.findDirectory(replica.getStats()).isPresent();
    }
    return new ScrubCoverage(
        hasFiles ? Check.CHECKED : Check.UNCHECKED,
        Check.UNCHECKED,
        (hasFiles ? "" : "only files under data_path are verified; ")
            + "each scrub checks the terms of some documents, and "
            + (passEndMillis == 0
                ? "has yet to reach all"
                : "the last pass over all ended at " + Instant.ofEpochMilli(passEndMillis)));
  }

  private void rotateTermCheck() throws IOException {
    try (ReplicaSnapshot snapshot = snapshots.openSnapshot(replica.getReplica(), scope)) {
      replica
          .getTermRotation()
          .runStep(snapshot, maxTermByteCount, _ -> replica.getTermAudit().requestFullCheck());
    }
  }

  private void compareMapping(RestClient client) throws IOException {
    outdatedHashes.addAll(replica.getDefinitionHashes());
    DocumentParser parser = DocumentParser.fetchMapping(client, scope.settings(), scope.format());
    presentHashes = parser.hashDefinitions();
    outdatedHashes.removeAll(presentHashes);
    if (!outdatedHashes.isEmpty() && parser.hasProbedCopyTarget()) {
      replica.getTermAudit().requestFullCheck();
    }
  }

  /** Retires the follower if a document has changed without a new sequence number. */
  private long verifyDocuments(long maxByteCount) throws IOException {
    List<DocumentSize> documents =
        replica.getTable().listDocuments(new SeqNoRange(nextSeqNo, endSeqNo), maxByteCount);
    if (!documents.isEmpty()) {
      try (ReplicaSnapshot snapshot = snapshots.openSnapshot(replica.getReplica(), scope)) {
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
    return documents.stream().mapToLong(DocumentSize::byteCount).sum();
  }
}
