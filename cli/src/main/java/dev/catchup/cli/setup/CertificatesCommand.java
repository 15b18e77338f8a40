package dev.catchup.cli.setup;

import static dev.catchup.cli.terminal.TerminalText.formatCount;

import dev.catchup.cli.server.LibraryLogging;
import dev.catchup.cli.terminal.CommandException;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.config.MonitorConfig;
import dev.catchup.protocol.tls.CertificateDirectory;
import dev.catchup.protocol.tls.NodeIdentity;
import dev.catchup.protocol.tls.NodeIdentity.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Issues the certificates that the nodes of a configuration lack. */
@Command(
    name = "certificates",
    description = "Issues a certificate for each node that has none, and a CA if there is none.")
final class CertificatesCommand implements Runnable {
  /**
   * An agent's certificate is valid for no real host, so that it cannot stand in for a monitor on
   * the same host and receive tokens. Without any DNS name, clients would match the CN instead.
   */
  private static final List<String> AGENT_HOSTS = List.of("agent.invalid");

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--config", paramLabel = "FILE", required = true, description = "The cluster.")
  Path file = Path.of("");

  @Override
  public void run() {
    LibraryLogging.installBridge();
    issueCertificates(ConfigLoader.load(file, _ -> false), spec.commandLine().getOut());
  }

  static void issueCertificates(ClusterConfig config, PrintWriter writer) {
    CertificateDirectory directory =
        config
            .findCertificateDirectory()
            .map(CertificateDirectory::new)
            .orElseThrow(() -> new CommandException("the configuration has no security section"));
    Map<NodeIdentity, List<String>> hostsByNode = listHostsByNode(config);
    boolean hasCertificates =
        hostsByNode
            .keySet()
            .removeIf(node -> Files.exists(directory.getCertificateFile(node.name())));
    try {
      if (!hasCertificates && Files.notExists(directory.getCaCertificateFile())) {
        CertificateAuthority.createAuthority(directory);
        writer.printf("Created the CA %s.%n", directory.getCaCertificateFile());
      }
      CertificateAuthority authority = new CertificateAuthority(directory);
      for (Map.Entry<NodeIdentity, List<String>> entry : hostsByNode.entrySet()) {
        authority.issueCertificate(entry.getKey(), entry.getValue());
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException("cannot issue certificates: " + e.getMessage(), e);
    }
    writer.printf(
        "Issued %s in %s.%n",
        formatCount(hostsByNode.size(), "node certificate"), directory.path());
  }

  private static Map<NodeIdentity, List<String>> listHostsByNode(ClusterConfig config) {
    Map<NodeIdentity, List<String>> hostsByNode = new LinkedHashMap<>();
    for (MonitorConfig monitor : config.monitors()) {
      hostsByNode.put(
          new NodeIdentity(Role.MONITOR, monitor.name()),
          Stream.of(monitor.httpAddress().host(), "localhost", "127.0.0.1", "::1")
              .distinct()
              .toList());
    }
    config
        .agents()
        .forEach(agent -> hostsByNode.put(new NodeIdentity(Role.AGENT, agent.name()), AGENT_HOSTS));
    return hostsByNode;
  }
}
