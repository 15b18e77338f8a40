package dev.catchup.monitor.raft.peer;

import dev.catchup.config.Address;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.protocol.tls.NodeCredentials;
import dev.catchup.protocol.tls.NodeIdentity;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Mutual TLS on the Raft port. Both sides must be monitors, which covers every service of Ratis. A
 * caller must also pass {@code isKnownMonitor}, so removing a monitor revokes its certificate.
 */
public record RatisTls(Supplier<ClusterConfig> config, Predicate<String> isKnownMonitor)
    implements NodeCredentials.PeerVerifier, ServerInterceptor {
  public GrpcTlsConfig createTlsConfig(NodeCredentials credentials) {
    return new GrpcTlsConfig(
        credentials.createKeyManager(), credentials.createTrustManager(this), true);
  }

  /** A connection outlasts the removal of its monitor, so each call is checked too. */
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    try {
      if (session != null) {
        requireKnownMonitor(
            NodeIdentity.parseCertificate((X509Certificate) session.getPeerCertificates()[0]));
      }
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      call.close(Status.PERMISSION_DENIED.withDescription(e.getMessage()), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(call, headers);
  }

  @Override
  public void verifyPeer(NodeIdentity peer, SSLEngine engine) throws CertificateException {
    if (peer.role() != NodeIdentity.Role.MONITOR) {
      throw new CertificateException("only monitors may use Raft, but the peer is " + peer);
    }
    if (!engine.getUseClientMode()) {
      requireKnownMonitor(peer);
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

  private void requireKnownMonitor(NodeIdentity peer) throws CertificateException {
    if (!isKnownMonitor.test(peer.name())) {
      throw new CertificateException(peer + " is neither configured nor a member");
    }
  }
}
