package dev.catchup.cli.server;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.monitor.Monitor;
import dev.catchup.monitor.SavedAddresses;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** Runs a monitor. */
@Command(
    name = "monitor",
    description = "Runs a monitor, which collects verdicts, stores findings and serves the API.")
public final class MonitorCommand extends NodeCommand {
  @Override
  List<String> listNodeNames(ClusterConfig config) {
    Stream<MonitorConfig> former =
        requestedName == null
            ? Stream.empty()
            : SavedAddresses.findFormerMonitor(config, requestedName).stream();
    return Stream.concat(config.monitors().stream(), former).map(MonitorConfig::name).toList();
  }

  @Override
  Server startServer(ClusterConfig config, String nodeName) throws IOException {
    Monitor monitor = Monitor.start(config, nodeName);
    return new Server(monitor::applyConfig, monitor::setConfigStatus, monitor);
  }
}
