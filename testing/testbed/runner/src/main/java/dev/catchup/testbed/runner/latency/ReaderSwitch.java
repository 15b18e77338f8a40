package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory.Command;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory.Mode;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory.Status;
import dev.catchup.testbed.runner.latency.plugin.SwitchedConnector;
import dev.catchup.testbed.runner.process.LaunchSpec;
import dev.catchup.testbed.runner.process.LocalProcess;
import dev.catchup.testbed.runner.process.NodeLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Launches the auditor's nodes with the testbed's plugins, and switches the sources' readers. */
final class ReaderSwitch implements NodeLauncher {
  /** Only the auditor can load these classes, since the runner lacks the SPI. */
  private static final Map<String, String> PLUGINS_BY_INTERFACE =
      Map.of(
          "dev.catchup.spi.source.SourceConnector", "SwitchedConnector",
          "dev.catchup.spi.copy.CopyConnector", "MirrorConnector");

  private final NodeLauncher launcher;
  private final String connectorName;
  private final int assignmentCount;
  private final SwitchDirectory directory;
  private Command command = new Command(Mode.ON, System.nanoTime());

  /** {@code assignmentCount} counts each shard once for each of its agents. */
  ReaderSwitch(NodeLauncher launcher, String connectorName, int assignmentCount, Path workDirectory)
      throws IOException {
    this.assignmentCount = assignmentCount;
    this.launcher = launcher;
    this.connectorName = connectorName;
    directory = new SwitchDirectory(workDirectory.resolve("switch"));
    Path services = Files.createDirectories(directory.path().resolve("META-INF/services"));
    for (Map.Entry<String, String> plugin : PLUGINS_BY_INTERFACE.entrySet()) {
      Files.writeString(
          services.resolve(plugin.getKey()),
          SwitchDirectory.class.getPackageName() + "." + plugin.getValue());
    }
    Files.createFile(directory.getMirrorFile());
    directory.writeCommand(command);
  }

  @Override
  public LocalProcess launchProcess(LaunchSpec spec) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(spec.javaArguments());
    if (spec.node().role() != Role.SOURCE) {
      int index = arguments.indexOf("-cp") + 1;
      arguments.set(
          index,
          String.join(
              ":",
              arguments.get(index),
              locateClass(SwitchDirectory.class),
              locateClass(KeyKind.class),
              directory.path().toString()));
      arguments.addFirst("-D" + SwitchDirectory.PROPERTY + "=" + directory.path());
      arguments.addFirst("-D" + SwitchedConnector.PROPERTY + "=" + connectorName);
    }
    return launcher.launchProcess(
        new LaunchSpec(
            spec.node(), arguments, spec.environment(), spec.logFile(), spec.niceness()));
  }

  Mode getMode() {
    return command.mode();
  }

  void setMode(Mode mode) throws IOException {
    command = new Command(mode, System.nanoTime());
    directory.writeCommand(command);
  }

  /** Returns whether every reader has adopted the mode. */
  boolean isSwitched() throws IOException {
    return hasAllShards(listCurrentStatuses().stream());
  }

  /** Returns whether every reader has read its backlog since the switch. */
  boolean isAtHead() throws IOException {
    return hasAllShards(listCurrentStatuses().stream().filter(Status::isAtHead));
  }

  /** Returns the entries that all readers have read since the switch. */
  long countEntries() throws IOException {
    return listCurrentStatuses().stream().mapToLong(Status::entryCount).sum();
  }

  /** Returns the sum of the readers' rates of entries, from the switch to their last polls. */
  double measureEntriesPerSecond() throws IOException {
    return listCurrentStatuses().stream()
        .mapToDouble(status -> 1e9 * status.entryCount() / (status.nanos() - command.nanos()))
        .sum();
  }

  /** Returns the lookups of records in the source since the agents' start. */
  long countLookups() {
    return directory.countLookups();
  }

  /** Returns the heads that all readers have stated since the switch. */
  long countHeads() throws IOException {
    return listCurrentStatuses().stream().mapToLong(Status::headCount).sum();
  }

  @Override
  public void close() {
    launcher.close();
  }

  private static String locateClass(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation().getPath();
  }

  private boolean hasAllShards(Stream<Status> statuses) {
    return statuses.mapToInt(Status::shardCount).sum() >= assignmentCount;
  }

  private List<Status> listCurrentStatuses() throws IOException {
    return directory.listStatuses().stream()
        .filter(status -> status.command().equals(command))
        .toList();
  }
}
