package dev.catchup.cli.server;

import dev.catchup.agent.Agent;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** Runs an agent. */
@Command(
    name = "agent",
    description = "Runs an agent, which reads the source or copies and audits them.")
public final class AgentCommand extends NodeCommand {
  @Override
  List<String> listNodeNames(ClusterConfig config) {
    return config.agents().stream().map(AgentConfig::name).toList();
  }

  @Override
  Server startServer(ClusterConfig config, String nodeName) throws IOException {
    Agent agent = Agent.start(config, nodeName);
    return new Server(agent::applyConfig, agent::setConfigStatus, agent);
  }
}
