package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.common.events.RunEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The description of a finished run, from which its other files can be checked again.
 *
 * @param replyError the first reply that could not be decoded or stored, if any
 * @param shardBatches the shards that the files cover, in batches that fit in memory
 */
public record RunManifest(
    RunSpec spec,
    WallClockOrigin origin,
    List<RunEvent> events,
    long recordingEndTime,
    @Nullable String replyError,
    List<List<Integer>> shardBatches) {
  private static final String FILE_NAME = "run-v2.json";

  static RunManifest readFile(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      throw new IOException(
          directory.resolve(FILE_NAME)
              + " does not exist; the run did not finish, or other machines checked its shards");
    }
    return JsonMapper.shared().readValue(directory.resolve(FILE_NAME), RunManifest.class);
  }

  RunManifest addEvents(List<RunEvent> additionalEvents) {
    return new RunManifest(
        spec,
        origin,
        Stream.concat(events.stream(), additionalEvents.stream()).toList(),
        recordingEndTime,
        replyError,
        shardBatches);
  }

  /** Leaves out the views of the source's own replicas. */
  public int countCopyViewShards() {
    int shardCount = shardBatches.stream().mapToInt(List::size).sum();
    return spec.countCopyViewShards() / spec.shardCount() * shardCount;
  }

  void writeFile() {
    JsonMapper.shared().writeValue(spec.directory().resolve(FILE_NAME), this);
  }
}
