package dev.catchup.cli.server;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Runs the one node that {@code --node} selects. */
abstract class NodeCommand extends ServerCommand {
  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Default: the only node of this role, or the one named like this host.")
  @Nullable String requestedName;

  abstract List<String> listNodeNames(ClusterConfig config);

  abstract Server startServer(ClusterConfig config, String nodeName) throws IOException;

  @Override
  public final Integer call() throws InterruptedException {
    // The name determines which secrets are required, so the first load requires none.
    LibraryLogging.installBridge();
    List<String> nodeNames = listNodeNames(ConfigLoader.load(file, _ -> false));
    String nodeName = NodeSelector.selectNode(spec.name(), nodeNames, requestedName);
    return runServer(
        spec.name() + " '" + nodeName + "'",
        nodeName::equals,
        config -> startServer(config, nodeName));
  }
}
