package dev.catchup.testbed.runner.network;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the process at the client end of a loopback connection, from /proc. */
public final class SocketOwners {
  private static final int INODE_COLUMN = 9;

  private SocketOwners() {}

  /** Returns the node in {@code nodesByPid} that connected from one port to the other, if any. */
  public static Optional<Node> findClientNode(
      int clientPort, int serverPort, Map<Long, Node> nodesByPid) throws IOException {
    Optional<Path> linkTarget =
        findInode(clientPort, serverPort).map(inode -> Path.of("socket:[" + inode + "]"));
    return linkTarget.flatMap(
        target ->
            nodesByPid.entrySet().stream()
                // Brokers have thousands of descriptors, so they are searched last.
                .sorted(Comparator.comparing(entry -> entry.getValue().role() == Role.SOURCE))
                .filter(entry -> hasDescriptor(entry.getKey(), target))
                .map(Map.Entry::getValue)
                .findFirst());
  }

  private static Optional<String> findInode(int localPort, int remotePort) throws IOException {
    Pattern addresses =
        Pattern.compile(
            "0100007F:%04X \\p{XDigit}*0100007F:%04X ".formatted(localPort, remotePort));
    for (Path table : List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"))) {
      if (Files.exists(table)) {
        try (Stream<String> lines = Files.lines(table)) {
          Optional<String> line = lines.filter(addresses.asPredicate()).findFirst();
          if (line.isPresent()) {
            return Optional.of(line.get().strip().split(" +", -1)[INODE_COLUMN]);
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasDescriptor(long pid, Path linkTarget) {
    // The list is null if the process has exited.
    File[] descriptors = new File("/proc/" + pid + "/fd").listFiles();
    return descriptors != null
        && Arrays.stream(descriptors)
            .anyMatch(descriptor -> isLinkTo(descriptor.toPath(), linkTarget));
  }

  private static boolean isLinkTo(Path link, Path target) {
    try {
      return Files.readSymbolicLink(link).equals(target);
    } catch (IOException e) {
      // The descriptor was closed after it was listed.
      return false;
    }
  }
}
