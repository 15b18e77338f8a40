package dev.catchup.cli.server;

import dev.catchup.cli.terminal.CommandException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Determines which node of the configuration this process is. */
final class NodeSelector {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private NodeSelector() {}

  static String selectNode(String role, List<String> nodeNames, @Nullable String requestedName) {
    if (requestedName != null) {
      if (!nodeNames.contains(requestedName)) {
        throw createError(role, nodeNames, "no " + role + " is named '" + requestedName + "'");
      }
      return requestedName;
    }
    if (nodeNames.size() == 1) {
      return nodeNames.getFirst();
    }
    try {
      return selectByHostName(role, nodeNames, InetAddress.getLocalHost().getHostName());
    } catch (UnknownHostException e) {
      throw createError(role, nodeNames, "cannot resolve this host's name: " + e.getMessage());
    }
  }

  /** Prefers the full host name to its first label. */
  static String selectByHostName(String role, List<String> nodeNames, String hostName) {
    return findName(nodeNames, hostName)
        .or(() -> findName(nodeNames, hostName.replaceFirst("\\..*", "")))
        .orElseThrow(
            () ->
                createError(
                    role,
                    nodeNames,
                    "no " + role + " is named like this host, '" + hostName + "'"));
  }

  private static Optional<String> findName(List<String> nodeNames, String name) {
    return nodeNames.stream().filter(name::equalsIgnoreCase).findFirst();
  }

  private static CommandException createError(String role, List<String> nodeNames, String cause) {
    List<String> listedNames = nodeNames.stream().limit(MAX_LISTED_NAME_COUNT).toList();
    return new CommandException(
        "%s; set --node to one of the %ss: %s%s"
            .formatted(
                cause,
                role,
                String.join(", ", listedNames),
                listedNames.size() < nodeNames.size() ? ", ..." : ""));
  }
}
