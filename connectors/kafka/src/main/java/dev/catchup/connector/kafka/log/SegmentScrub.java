package dev.catchup.connector.kafka.log;

import dev.catchup.connector.support.file.FileScan;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Checks that a range of a segment still holds the bytes that were decoded, both in the page cache
 * and on disk. Any difference, be it damage, repair or compaction, makes the reader scan that
 * partition again.
 */
final class SegmentScrub {
  private final CommittedLog log;
  private final SegmentChecksum segment;
  private final FileScan scan;
  private boolean isAbsent;

  private SegmentScrub(
      CommittedLog log, SegmentChecksum segment, Path file, FileScan.DiskOpener disk) {
    this.log = log;
    this.segment = segment;
    scan =
        new FileScan(
            file,
            disk,
            segment.startPosition(),
            segment.startPosition() + segment.byteCount(),
            CRC32C::new);
  }

  /** Bytes that are decoded later are checked against the CRCs of their batches at that time. */
  static List<SegmentScrub> planPass(
      Collection<ReplicaFollower> replicas, FileScan.DiskOpener disk) {
    List<SegmentScrub> scrubs = new ArrayList<>();
    for (ReplicaFollower replica : replicas) {
      CommittedLog log = replica.getLog();
      if (log != null) {
        SegmentFiles files = log.getCursor().getFiles();
        for (SegmentChecksum range : log.getChecksums()) {
          scrubs.add(new SegmentScrub(log, range, files.getFile(range.baseOffset()), disk));
        }
        for (SegmentChecksum range : log.getIndexChecksums()) {
          scrubs.add(new SegmentScrub(log, range, files.getAbortIndex(range.baseOffset()), disk));
        }
      }
    }
    return scrubs;
  }

  long getByteCount() {
    return segment.byteCount();
  }

  long verifyBytes(long maxByteCount) {
    if (log.isOutdated()) {
      return 0;
    }
    try {
      long byteCount = scan.readBytes(maxByteCount);
      if (scan.isComplete()
          && !scan.getChecksums()
              .equals(
                  new FileScan.Checksums(
                      segment.byteCount(), segment.diskChecksum(), segment.cacheChecksum()))) {
        log.markOutdated();
      }
      return byteCount;
    } catch (NoSuchFileException _) {
      isAbsent = true;
      log.markAbsent(segment.baseOffset());
      return 0;
    } catch (IOException _) {
      log.markOutdated(); // The scan that follows reports the cause, if it persists.
      return 0;
    }
  }

  boolean isComplete() {
    return isAbsent || log.isOutdated() || scan.isComplete();
  }
}
