package dev.catchup.testbed.common.copyhost;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings file of one copy host, which is the only argument of its process.
 *
 * @param dataDirectory holds the stores and the faults in force; a wiped disk loses it
 * @param journalDirectory receives the ground truth, unless it is null; must be outside {@code
 *     dataDirectory}
 * @param httpHost the address on which the health, read and control API listens
 * @param views an entry for each view that the host has or may gain, even with no shards
 */
public record CopyHostSettings(
    int hostIndex,
    String bootstrapServers,
    String topic,
    Path dataDirectory,
    @Nullable Path journalDirectory,
    String httpHost,
    int httpPort,
    List<ViewSettings> views) {
  public static final String MAIN_CLASS = "dev.catchup.testbed.copyhost.Main";

  /** The shards of one view that the host owns when it starts. */
  public record ViewSettings(View view, ApplierSettings applier, List<Integer> shards) {}

  public static CopyHostSettings readFile(Path file) {
    return CopyHostJson.MAPPER.readValue(file, CopyHostSettings.class);
  }

  public void writeFile(Path file) {
    CopyHostJson.MAPPER.writeValue(file, this);
  }
}
