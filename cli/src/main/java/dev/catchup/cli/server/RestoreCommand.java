package dev.catchup.cli.server;

import dev.catchup.cli.terminal.CommandException;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigWatcher;
import dev.catchup.config.MonitorConfig;
import dev.catchup.monitor.state.Backup;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Restores a backup into the data directory of one monitor. */
@Command(
    name = "restore",
    description = "Initializes a stopped monitor of a new cluster from a backup.")
public final class RestoreCommand implements Runnable {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The configuration of the new cluster.")
  Path configFile = Path.of("");

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "The monitor. Default: the only one, or the one named like this host.")
  @Nullable String nodeName;

  @Parameters(paramLabel = "BACKUP", description = "The file that 'catchup backup' wrote.")
  Path backupFile = Path.of("");

  @Override
  public void run() {
    // Like a monitor, this needs none of the agents' secrets.
    LibraryLogging.installBridge();
    try (ConfigWatcher watcher = new ConfigWatcher(configFile, _ -> false)) {
      ClusterConfig config = watcher.getInitialConfig();
      String name =
          NodeSelector.selectNode(
              "monitor", config.monitors().stream().map(MonitorConfig::name).toList(), nodeName);
      MonitorConfig node = config.findMonitor(name).orElseThrow();
      int findingCount = Backup.restoreBackup(backupFile, config, node);
      spec.commandLine()
          .getOut()
          .printf(
              "Restored into %s; open findings: %d. Now start every monitor.%n",
              node.dataDirectory(), findingCount);
    } catch (IOException e) {
      throw new CommandException("cannot restore: " + e.getMessage(), e);
    }
  }
}
