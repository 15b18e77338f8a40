package dev.catchup.connector.kafka.log;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;

/**
 * The high watermarks of all replicas, which a broker saves every 5 s by default.
 *
 * @param offsets by partition, the offset below which the replica's records are committed
 */
record HighWatermarkCheckpoint(FileTime time, Map<TopicPartition, Long> offsets) {
  static final HighWatermarkCheckpoint EMPTY =
      new HighWatermarkCheckpoint(CheckpointFiles.NO_TIME, Map.of());

  private static final Pattern ENTRY = Pattern.compile("\\S+ \\d{1,9} \\d{1,18}");

  HighWatermarkCheckpoint readIfChanged(Path logDirectory) throws IOException {
    Path file = logDirectory.resolve("replication-offset-checkpoint");
    FileTime newTime = CheckpointFiles.getModificationTime(file);
    if (newTime.equals(time)) {
      return this;
    }
    Map<TopicPartition, Long> newOffsets = new HashMap<>();
    for (String[] fields : CheckpointFiles.readEntries(file, ENTRY)) {
      newOffsets.put(
          new TopicPartition(fields[0], Integer.parseInt(fields[1])), Long.parseLong(fields[2]));
    }
    return new HighWatermarkCheckpoint(newTime, newOffsets);
  }

  /** Returns the high watermark of {@code partition} if it exceeds {@code minOffset}, else 0. */
  long findOffsetAbove(TopicPartition partition, long minOffset, Path partitionDirectory)
      throws IOException {
    long offset = offsets.getOrDefault(partition, 0L);
    if (offset <= minOffset) {
      return 0;
    }
    // Entries name no topic ID, so one that is older than the replica may be of a deleted topic.
    FileTime creationTime =
        CheckpointFiles.getModificationTime(partitionDirectory.resolve("partition.metadata"));
    return time.compareTo(creationTime) >= 0 ? offset : 0;
  }
}
