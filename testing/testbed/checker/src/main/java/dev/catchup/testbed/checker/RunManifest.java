package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.common.events.RunEvent;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The description of a finished run, from which its other files can be checked again.
 *
 * @param replyError the first reply that could not be decoded or stored, if any
 */
public record RunManifest(
    RunSpec spec,
    WallClockOrigin origin,
    List<RunEvent> events,
    long recordingEndTime,
    @Nullable String replyError) {
  private static final String FILE_NAME = "run-v1.json";

  static RunManifest readFile(Path directory) {
    return JsonMapper.shared().readValue(directory.resolve(FILE_NAME), RunManifest.class);
  }

  RunManifest addEvents(List<RunEvent> additionalEvents) {
    return new RunManifest(
        spec,
        origin,
        Stream.concat(events.stream(), additionalEvents.stream()).toList(),
        recordingEndTime,
        replyError);
  }

  void writeFile() {
    JsonMapper.shared().writeValue(spec.directory().resolve(FILE_NAME), this);
  }
}
