package dev.catchup.connector.kafka.log;

import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Checks that the segment files still hold the bytes that were decoded. Any difference, be it
 * damage, repair or compaction, makes the reader scan that partition again.
 */
final class LogScrubber {
  private record Task(CommittedLog log, SegmentChecksum segment) {}

  private final List<ReplicaFollower> replicas;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(SegmentReader.BUFFER_SIZE);
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final CRC32C checksum = new CRC32C();
  private long taskByteCount;
  private long passByteCount;

  LogScrubber(List<ReplicaFollower> replicas) {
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
        if (!isReadable || checksum.getValue() != segment.checksum()) {
          task.log().markOutdated();
        }
        tasks.removeFirst();
        checksum.reset();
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
    try (FileChannel channel = FileChannel.open(file)) {
      while (taskByteCount < endByteCount) {
        buffer.clear().limit((int) Math.min(buffer.capacity(), endByteCount - taskByteCount));
        if (channel.read(buffer, task.segment().startPosition() + taskByteCount) < 0) {
          return false;
        }
        taskByteCount += buffer.position();
        checksum.update(buffer.flip());
      }
      return true;
    } catch (IOException _) {
      return false; // The scan that follows reports the cause, if it persists.
    }
  }
}
