package dev.catchup.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.tls.CertificateDirectory;
import dev.catchup.protocol.tls.NodeCredentials;
import dev.catchup.protocol.tls.NodeIdentity;
import dev.catchup.protocol.v1.NodeServiceGrpc;
import dev.catchup.protocol.v1.NodeStatusRequest;
import io.grpc.ManagedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateValidityTest {
  @TempDir Path directory;

  @Test
  void refusesARemovedMonitorOnItsOpenConnection() throws Exception {
    try (SecureCluster cluster = new SecureCluster(directory)) {
      cluster.startNodes();
      ClusterConfig config = cluster.loadConfig();
      MonitorConfig target = config.monitors().getFirst();
      ManagedChannel channel =
          Transport.create(
                  Optional.of(cluster.certificateDirectory),
                  new NodeIdentity(NodeIdentity.Role.MONITOR, "monitor-2"))
              .openChannel(target.name(), target.raftAddress().host(), target.raftAddress().port());
      NodeStatusRequest request = NodeStatusRequest.newBuilder().setNodeName(target.name()).build();
      try {
        assertThat(NodeServiceGrpc.newBlockingStub(channel).getNodeStatus(request)).isNotNull();

        ClusterConfig reduced =
            new ClusterConfig(
                config.name(),
                config.hashSeed(),
                config.audit(),
                config.monitors().subList(0, 2),
                config.source(),
                config.views(),
                config.agents(),
                config.security());
        cluster.monitors.forEach(monitor -> monitor.applyConfig(reduced));

        await()
            .atMost(Duration.ofSeconds(60))
            .untilAsserted(
                () ->
                    assertThatThrownBy(
                            () -> NodeServiceGrpc.newBlockingStub(channel).getNodeStatus(request))
                        .hasMessageContaining("neither configured nor a member"));
      } finally {
        channel.shutdownNow();
      }
    }
  }

  @Test
  void refusesAKeyOnACurveThatNoHandshakeSupports() throws Exception {
    Path security = new SecureCluster(directory).certificateDirectory;
    CertificateDirectory files = new CertificateDirectory(security);
    X509Certificate original =
        CertificateDirectory.readCertificates(files.getCertificateFile("copy-0")).getFirst();
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp521r1"));
    KeyPair keys = generator.generateKeyPair();
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                original.getIssuerX500Principal(),
                original.getSerialNumber(),
                original.getNotBefore(),
                original.getNotAfter(),
                original.getSubjectX500Principal(),
                keys.getPublic())
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(CertificateDirectory.readPrivateKey(files.getCaKeyFile())))
            .getEncoded();
    Files.writeString(files.getCertificateFile("copy-0"), encodePem("CERTIFICATE", certificate));
    Files.writeString(
        files.getKeyFile("copy-0"), encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()));

    assertThatThrownBy(
            () ->
                NodeCredentials.load(security, new NodeIdentity(NodeIdentity.Role.AGENT, "copy-0")))
        .hasMessageContaining("P-256 or P-384");
  }

  private static String encodePem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }
}
