package dev.catchup.cli.server;

import dev.catchup.cli.terminal.CommandException;
import dev.catchup.cli.terminal.ExitCodes;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.config.ConfigWatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Runs one node until the JVM shuts down. Every command is instantiated at startup, so this class
 * and its subclasses must not initialize logging or a server before {@link #call}.
 */
abstract class ServerCommand implements Callable<Integer> {
  /** A started node. */
  record Server(Consumer<ClusterConfig> configConsumer, AutoCloseable resource) {}

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The cluster configuration; reloaded when it changes.")
  Path file = Path.of("");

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
    List<String> nodeNames = listNodeNames(ConfigLoader.load(file, _ -> false));
    String nodeName = NodeSelector.selectNode(spec.name(), nodeNames, requestedName);
    ConfigWatcher watcher = new ConfigWatcher(file, nodeName::equals);
    String label = spec.name() + " '" + nodeName + "'";
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    try {
      Server server = startServer(watcher.getInitialConfig(), nodeName);
      watcher.startPolling(server.configConsumer());
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> stopServer(watcher, server, label, logger), "shutdown"));
    } catch (IOException e) {
      throw new CommandException("cannot start " + label + ": " + e.getMessage(), e);
    }
    logger.info("Started {}", label);
    // Blocks until a signal ends the JVM.
    Thread.currentThread().join();
    return ExitCodes.SUCCESS;
  }

  private static void stopServer(
      ConfigWatcher watcher, Server server, String label, Logger logger) {
    watcher.close();
    try {
      server.resource().close();
      logger.info("Stopped {}", label);
    } catch (Exception e) {
      logger.error("Cannot stop {} cleanly", label, e);
    }
  }
}
