package dev.catchup.connector.kafka.log;

import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Checks that the segment files still hold the bytes that were decoded, both in the page cache and
 * on disk. Any difference, be it damage, repair or compaction, makes the reader scan that partition
 * again.
 */
final class LogScrubber {
  private record Task(CommittedLog log, SegmentChecksum segment) {}

  private final List<ReplicaFollower> replicas;
  private final ChannelOpener disk;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final CRC32C cacheChecksum = new CRC32C();
  private final CRC32C diskChecksum = new CRC32C();
  private long taskByteCount;
  private long passByteCount;

  LogScrubber(List<ReplicaFollower> replicas, ChannelOpener disk) {
    this.disk = disk;
    this.replicas = replicas;
  }

  ScrubStep scrubFiles(long maxByteCount) {
    if (tasks.isEmpty()) {
      planPass();
    }
    long readByteCount = 0;
    while (!tasks.isEmpty() && readByteCount < maxByteCount) {
      Task task = tasks.getFirst();
      SegmentChecksum segment = task.segment();
      long length = Math.min(segment.byteCount() - taskByteCount, maxByteCount - readByteCount);
      boolean isReadable = !task.log().isOutdated() && readRange(task, taskByteCount + length);
      readByteCount += length;
      if (!isReadable || taskByteCount == segment.byteCount()) {
        if (!isReadable
            || cacheChecksum.getValue() != segment.cacheChecksum()
            || diskChecksum.getValue() != segment.diskChecksum()) {
          task.log().markOutdated();
        }
        tasks.removeFirst();
        cacheChecksum.reset();
        diskChecksum.reset();
        taskByteCount = 0;
      }
    }
    return new ScrubStep(readByteCount, passByteCount, tasks.isEmpty());
  }

  /** Bytes that are decoded later are checked against the CRCs of their batches at that time. */
  private void planPass() {
    for (ReplicaFollower replica : replicas) {
      CommittedLog log = replica.getLog();
      if (log != null) {
        log.getChecksums().forEach(segment -> tasks.add(new Task(log, segment)));
      }
    }
    passByteCount = tasks.stream().mapToLong(task -> task.segment().byteCount()).sum();
  }

  private boolean readRange(Task task, long endByteCount) {
    Path file = task.log().getCursor().getFiles().getFile(task.segment().baseOffset());
    long startPosition = task.segment().startPosition();
    try (var cacheReader = SegmentReader.openCache(file, startPosition + endByteCount);
        var diskReader = SegmentReader.openDisk(file, startPosition + endByteCount, disk)) {
      while (taskByteCount < endByteCount) {
        int length = (int) Math.min(SegmentReader.BUFFER_SIZE, endByteCount - taskByteCount);
        cacheChecksum.update(cacheReader.readBytes(startPosition + taskByteCount, length));
        diskChecksum.update(diskReader.readBytes(startPosition + taskByteCount, length));
        taskByteCount += length;
      }
      return true;
    } catch (IOException _) {
      return false; // The scan that follows reports the cause, if it persists.
    }
  }
}
