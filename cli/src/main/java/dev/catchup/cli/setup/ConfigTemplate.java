package dev.catchup.cli.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.catchup.config.Address;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.text.StringSubstitutor;

/**
 * The commented configuration of a new cluster. An address is {@code HOST} or {@code HOST:PORT}; a
 * monitor takes the following port for Raft. Default ports differ between the nodes of one host.
 */
record ConfigTemplate(
    String clusterName, List<String> monitors, List<String> sourceAgents, List<String> copyAgents) {
  private static final int FIRST_MONITOR_PORT = 7420;
  private static final int FIRST_SOURCE_AGENT_PORT = 7430;
  private static final int FIRST_COPY_AGENT_PORT = 7440;

  /**
   * Returns the text of the file.
   *
   * @throws IllegalArgumentException if an address is malformed
   */
  String formatConfig(List<String> tokenEntries) throws IOException {
    Map<String, String> values =
        Map.of(
            "cluster", clusterName,
            "hash_seed", Long.toString(new SecureRandom().nextLong(Long.MAX_VALUE)),
            "tokens", String.join("\n", tokenEntries),
            "monitors", formatMonitors(),
            "source_agents", formatAgents("source", sourceAgents, FIRST_SOURCE_AGENT_PORT, "true"),
            "copy_agents", formatAgents("copy", copyAgents, FIRST_COPY_AGENT_PORT, "false"));
    String template =
        Resources.toString(Resources.getResource(ConfigTemplate.class, "cluster.yaml"), UTF_8);
    return StringSubstitutor.replace(template, values, "{{", "}}");
  }

  private String formatMonitors() {
    List<String> lines = new ArrayList<>();
    for (Address http : parseAddresses(monitors, FIRST_MONITOR_PORT, 2)) {
      lines.add(
          "  - {name: monitor-%d, http_address: \"%s\", raft_address: \"%s\"}"
              .formatted(lines.size(), http, new Address(http.host(), http.port() + 1)));
    }
    return String.join("\n", lines);
  }

  private static String formatAgents(
      String namePrefix, List<String> texts, int firstPort, String isSource) {
    List<String> entries = new ArrayList<>();
    for (Address address : parseAddresses(texts, firstPort, 1)) {
      entries.add(
          "  - name: %s-%d\n    address: \"%s\"\n    source: %s"
              .formatted(namePrefix, entries.size(), address, isSource));
    }
    return String.join("\n", entries);
  }

  private static List<Address> parseAddresses(List<String> texts, int firstPort, int portsPerNode) {
    List<Address> addresses = new ArrayList<>();
    for (String text : texts) {
      int defaultPort =
          firstPort
              + portsPerNode
                  * (int) texts.subList(0, addresses.size()).stream().filter(text::equals).count();
      addresses.add(Address.parse(text.matches(".*:\\d+") ? text : text + ":" + defaultPort));
    }
    return addresses;
  }
}
