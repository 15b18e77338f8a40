package dev.catchup.testbed.runner.latency;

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
import java.util.stream.Stream;

/** Launches source agents with the {@link SwitchedConnector}, and switches their readers. */
final class ReaderSwitch implements NodeLauncher {
  /** Only an agent can load this class, since the runner lacks the SPI. */
  private static final String PLUGIN_CLASS =
      SwitchDirectory.class.getPackageName() + ".SwitchedConnector";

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
    Files.writeString(
        Files.createDirectories(directory.path().resolve("META-INF/services"))
            .resolve("dev.catchup.spi.source.SourceConnector"),
        PLUGIN_CLASS);
    directory.writeCommand(command);
  }

  @Override
  public LocalProcess launchProcess(LaunchSpec spec) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(spec.javaArguments());
    if (spec.node().role() == Role.SOURCE_AGENT) {
      int index = arguments.indexOf("-cp") + 1;
      String pluginPath =
          SwitchDirectory.class.getProtectionDomain().getCodeSource().getLocation().getPath();
      arguments.set(index, arguments.get(index) + ":" + pluginPath + ":" + directory.path());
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

  /** Returns the heads that all readers have stated since the switch. */
  long countHeads() throws IOException {
    return listCurrentStatuses().stream().mapToLong(Status::headCount).sum();
  }

  @Override
  public void close() {
    launcher.close();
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
