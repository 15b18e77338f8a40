package dev.catchup.cli.server;

import dev.catchup.cli.terminal.CommandException;
import dev.catchup.cli.terminal.ExitCodes;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigStatus;
import dev.catchup.config.ConfigWatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Runs a server until the JVM shuts down. Every command is instantiated at startup, so this class
 * and its subclasses must not initialize logging or a server before {@link #call}.
 */
abstract class ServerCommand implements Callable<Integer> {
  /** One or more started nodes. */
  record Server(
      Consumer<ClusterConfig> configConsumer,
      Consumer<ConfigStatus> statusConsumer,
      AutoCloseable resource) {}

  interface ServerFactory {
    Server startServer(ClusterConfig config) throws IOException;
  }

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The cluster configuration; reloaded when it changes.")
  Path file = Path.of("");

  /** Starts a server, passes it each new configuration, and blocks until the JVM shuts down. */
  final int runServer(String label, Predicate<String> isLocalAgent, ServerFactory factory)
      throws InterruptedException {
    LibraryLogging.installBridge();
    ProcessWatchdog.start(Duration.ofSeconds(10));
    ConfigWatcher watcher = new ConfigWatcher(file, isLocalAgent);
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    try {
      Server server = factory.startServer(watcher.getInitialConfig());
      watcher.reportStatusTo(server.statusConsumer());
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
