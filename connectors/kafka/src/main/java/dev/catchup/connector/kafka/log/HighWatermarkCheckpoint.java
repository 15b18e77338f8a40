package dev.catchup.connector.kafka.log;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The high watermarks of one topic, which a broker saves every 5 s by default.
 *
 * @param offsets by partition, the offset below which the replica's records are committed
 */
record HighWatermarkCheckpoint(FileTime time, Map<Integer, Long> offsets) {
  static final HighWatermarkCheckpoint EMPTY =
      new HighWatermarkCheckpoint(CheckpointFiles.NO_TIME, Map.of());

  HighWatermarkCheckpoint readIfChanged(Path logDirectory, String topic) throws IOException {
    Path file = logDirectory.resolve("replication-offset-checkpoint");
    FileTime newTime = CheckpointFiles.getModificationTime(file);
    if (newTime.equals(time)) {
      return this;
    }
    Map<Integer, Long> newOffsets = new HashMap<>();
    for (String[] fields :
        CheckpointFiles.readEntries(file, Pattern.quote(topic) + " \\d{1,9} \\d{1,18}")) {
      newOffsets.put(Integer.parseInt(fields[1]), Long.parseLong(fields[2]));
    }
    return new HighWatermarkCheckpoint(newTime, newOffsets);
  }

  /** Returns the high watermark of {@code partition} if it exceeds {@code minOffset}, else 0. */
  long findOffsetAbove(int partition, long minOffset, Path partitionDirectory) throws IOException {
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
