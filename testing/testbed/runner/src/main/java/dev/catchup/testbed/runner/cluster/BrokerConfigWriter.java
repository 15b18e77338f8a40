package dev.catchup.testbed.runner.cluster;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.network.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Collectors;

/** Writes the configuration of KRaft brokers, of which the first three are also controllers. */
record BrokerConfigWriter(ClusterLayout layout, JvmSizing sizing) {
  private static final int MAX_CONTROLLER_COUNT = 3;

  Path writeConfig(Node broker) throws IOException {
    Properties properties = new Properties();
    try (InputStream defaults =
        requireNonNull(BrokerConfigWriter.class.getResourceAsStream("/broker.properties"))) {
      properties.load(defaults);
    }
    Endpoint service = layout.getServiceEndpoint(broker);
    String listeners = "BROKER://" + service.getListenAddress();
    String advertisedListeners = "BROKER://" + service.getAdvertisedAddress();
    boolean isController = broker.index() < MAX_CONTROLLER_COUNT;
    if (isController) {
      listeners += ",CONTROLLER://" + layout.getRaftEndpoint(broker).getListenAddress();
      advertisedListeners +=
          ",CONTROLLER://" + layout.getRaftEndpoint(broker).getAdvertisedAddress();
    }
    properties.setProperty("node.id", Integer.toString(broker.index()));
    properties.setProperty("process.roles", isController ? "broker,controller" : "broker");
    properties.setProperty("listeners", listeners);
    properties.setProperty("advertised.listeners", advertisedListeners);
    properties.setProperty("controller.quorum.voters", formatVoters());
    properties.setProperty("log.dirs", layout.getDataDirectory(broker).toString());
    properties.setProperty("num.replica.fetchers", Integer.toString(layout.getFetcherCount()));
    properties.setProperty(
        "log.cleaner.dedupe.buffer.size", Long.toString(sizing.estimateCleanerBufferBytes()));
    Path file = layout.getConfigFile(broker, "properties");
    try (OutputStream stream = Files.newOutputStream(file)) {
      properties.store(stream, null);
    }
    return file;
  }

  private String formatVoters() {
    return layout.listNodes(Role.SOURCE).stream()
        .limit(MAX_CONTROLLER_COUNT)
        .map(node -> node.index() + "@" + layout.getRaftEndpoint(node).getAdvertisedAddress())
        .collect(Collectors.joining(","));
  }
}
