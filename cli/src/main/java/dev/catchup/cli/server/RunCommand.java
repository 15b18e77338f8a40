package dev.catchup.cli.server;

import dev.catchup.agent.Agent;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.monitor.Monitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** Runs a whole cluster in one process. A node that cannot start ends the process. */
@Command(name = "run", description = "Runs every monitor and agent of the file in one process.")
public final class RunCommand extends ServerCommand {
  @Override
  public Integer call() throws InterruptedException {
    return runServer("the cluster", _ -> true, RunCommand::startNodes);
  }

  private static Server startNodes(ClusterConfig config) throws IOException {
    List<Server> nodes = new ArrayList<>();
    for (AgentConfig node : config.agents()) {
      Agent agent = Agent.start(config, node.name());
      nodes.add(new Server(agent::applyConfig, agent::setConfigStatus, agent));
    }
    for (MonitorConfig node : config.monitors()) {
      Monitor monitor = Monitor.start(config, node.name());
      nodes.add(new Server(monitor::applyConfig, monitor::setConfigStatus, monitor));
    }
    return new Server(
        newConfig -> nodes.forEach(node -> node.configConsumer().accept(newConfig)),
        status -> nodes.forEach(node -> node.statusConsumer().accept(status)),
        () -> {
          for (Server node : nodes.reversed()) {
            node.resource().close();
          }
        });
  }
}
