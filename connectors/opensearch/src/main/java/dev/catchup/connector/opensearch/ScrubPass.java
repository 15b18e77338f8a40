package dev.catchup.connector.opensearch;

import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.util.List;

/** One re-read of the documents that the followers held when the pass began. */
final class ScrubPass {
  private final RestClient client;
  private final DocumentFormat format;
  private final List<ShardFollower> followers;
  private final long[] endSeqNos;
  private int shardIndex;
  private long nextSeqNo;
  private long stepByteCount;
  private boolean hasConflict;

  ScrubPass(RestClient client, DocumentFormat format, List<ShardFollower> followers) {
    this.client = client;
    this.format = format;
    this.followers = followers;
    endSeqNos = followers.stream().mapToLong(follower -> follower.getHighestSeqNo() + 1).toArray();
  }

  boolean isPassOver(List<ShardFollower> currentFollowers) {
    return shardIndex == followers.size() || !followers.equals(currentFollowers);
  }

  /** Returns whether a document changed without a new sequence number. */
  boolean hasConflict() {
    return hasConflict;
  }

  ScrubStep scrubDocuments(long maxByteCount) throws IOException {
    ShardFollower follower = followers.get(shardIndex);
    stepByteCount = 0;
    try (var snapshot = new ShardSnapshot(client, follower.getStats().replica(), format)) {
      snapshot.scanDocuments(
          List.of(new SeqNoRange(nextSeqNo, endSeqNos[shardIndex])),
          document -> {
            hasConflict |= follower.getTable().hasConflict(document);
            nextSeqNo = document.seqNo() + 1;
            stepByteCount += document.json().length;
            return stepByteCount < maxByteCount;
          });
    }
    if (stepByteCount < maxByteCount) {
      shardIndex++;
      nextSeqNo = 0;
    }
    long passByteCount = followers.stream().mapToLong(each -> each.getTable().getByteCount()).sum();
    return new ScrubStep(stepByteCount, passByteCount, shardIndex == followers.size());
  }
}
