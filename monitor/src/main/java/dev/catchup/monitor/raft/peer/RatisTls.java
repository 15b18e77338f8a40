package dev.catchup.monitor.raft.peer;

import dev.catchup.config.Address;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.protocol.tls.NodeCredentials;
import dev.catchup.protocol.tls.NodeIdentity;
import java.security.cert.CertificateException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.apache.ratis.grpc.GrpcTlsConfig;

/**
 * Mutual TLS on the Raft port. Both sides must be monitors, which covers every service of Ratis. A
 * caller must also pass {@code isKnownMonitor}, so removing a monitor revokes its certificate.
 */
public record RatisTls(Supplier<ClusterConfig> config, Predicate<String> isKnownMonitor)
    implements NodeCredentials.PeerVerifier {
  public GrpcTlsConfig createTlsConfig(NodeCredentials credentials) {
    return new GrpcTlsConfig(
        credentials.createKeyManager(), credentials.createTrustManager(this), true);
  }

  @Override
  public void verifyPeer(NodeIdentity peer, SSLEngine engine) throws CertificateException {
    if (peer.role() != NodeIdentity.Role.MONITOR) {
      throw new CertificateException("only monitors may use Raft, but the peer is " + peer);
    }
    if (!engine.getUseClientMode()) {
      if (!isKnownMonitor.test(peer.name())) {
        throw new CertificateException(peer + " is neither configured nor a member");
      }
      return;
    }
    // Ratis has one TLS context for all peers, so the address tells which of them it is calling.
    Address address =
        new Address(engine.getPeerHost().replaceAll("[\\[\\]]", ""), engine.getPeerPort());
    for (MonitorConfig monitor : config.get().monitors()) {
      if (monitor.raftAddress().equals(address)) {
        NodeCredentials.requireName(peer, monitor.name());
      }
    }
  }
}
