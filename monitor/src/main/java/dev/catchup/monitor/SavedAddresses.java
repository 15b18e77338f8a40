package dev.catchup.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.config.Address;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.DurableFiles;
import dev.catchup.config.MonitorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A monitor's addresses, in its data directory. One that the file no longer lists needs them to
 * restart, since its removal may need its vote.
 */
public final class SavedAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(SavedAddresses.class);
  private static final String FILE_NAME = "addresses";

  private SavedAddresses() {}

  /** Looks for the data directory {@code name} beside those of the configured monitors. */
  public static Optional<MonitorConfig> findFormerMonitor(ClusterConfig config, String name) {
    return config.monitors().stream()
        .map(monitor -> monitor.dataDirectory().resolveSibling(name))
        .filter(directory -> Files.exists(directory.resolve(FILE_NAME)))
        .findFirst()
        .flatMap(directory -> readAddresses(name, directory));
  }

  /** A full disk must not prevent the start. */
  static void saveAddresses(MonitorConfig node) {
    String text =
        Stream.of(
                node.httpAddress(),
                node.httpListenAddress(),
                node.raftAddress(),
                node.raftListenAddress())
            .map(Address::toString)
            .collect(Collectors.joining("\n"));
    Path file = node.dataDirectory().resolve(FILE_NAME);
    try {
      if (!Files.exists(file) || !Files.readString(file).equals(text)) {
        DurableFiles.replaceFile(file, text.getBytes(UTF_8));
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  private static Optional<MonitorConfig> readAddresses(String name, Path directory) {
    Path file = directory.resolve(FILE_NAME);
    try {
      List<Address> addresses = Files.readAllLines(file).stream().map(Address::parse).toList();
      return Optional.of(
          new MonitorConfig(
              name,
              addresses.get(0),
              addresses.get(1),
              addresses.get(2),
              addresses.get(3),
              directory));
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      LOG.warn("Ignoring {}: {}", file, e.toString());
      return Optional.empty();
    }
  }
}
