package dev.catchup.protocol.tls;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.grpc.util.AdvancedTlsX509TrustManager.SslSocketAndEnginePeerVerifier;
import io.grpc.util.AdvancedTlsX509TrustManager.Verification;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.security.auth.x500.X500Principal;

/** The key and the certificate of one node, and the certificate authorities that it trusts. */
public final class NodeCredentials {
  /** Decides on a peer whose certificate chain is already verified. */
  public interface PeerVerifier {
    /** Throws to end the handshake of {@code engine}. */
    void verifyPeer(NodeIdentity peer, SSLEngine engine) throws CertificateException;
  }

  private final PrivateKey privateKey;
  private final List<X509Certificate> certificateChain;
  private final List<X509Certificate> authorities;

  private NodeCredentials(CertificateDirectory directory, String nodeName) throws IOException {
    authorities = CertificateDirectory.readCertificates(directory.getCaCertificateFile());
    certificateChain =
        CertificateDirectory.readCertificates(directory.getCertificateFile(nodeName));
    privateKey = CertificateDirectory.readPrivateKey(directory.getKeyFile(nodeName));
  }

  /**
   * Loads and verifies the files of {@code node}, so that a mistake fails at startup instead of in
   * the handshakes of other nodes.
   *
   * @throws IOException naming the file that is unreadable or does not fit
   */
  public static NodeCredentials load(Path directoryPath, NodeIdentity node) throws IOException {
    CertificateDirectory directory = new CertificateDirectory(directoryPath);
    NodeCredentials credentials = new NodeCredentials(directory, node.name());
    try {
      NodeIdentity subject = NodeIdentity.parseCertificate(credentials.certificateChain.getFirst());
      if (!subject.equals(node)) {
        throw new CertificateException("it names " + subject + " instead of " + node);
      }
      credentials.verifyChain();
      credentials.verifyKeyPair();
      return credentials;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot use the certificate %s: %s"
              .formatted(directory.getCertificateFile(node.name()), e.getMessage()),
          e);
    }
  }

  /** Throws unless the certificate of {@code peer} has {@code expectedName}. */
  public static void requireName(NodeIdentity peer, String expectedName)
      throws CertificateException {
    if (!peer.name().equals(expectedName)) {
      throw new CertificateException(
          "expected the certificate of '" + expectedName + "', but it names " + peer);
    }
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  public List<X509Certificate> getCertificateChain() {
    return certificateChain;
  }

  /** Returns when the node's certificate chain expires, or the authority that signed it. */
  public Instant computeExpiry() {
    X500Principal issuer = certificateChain.getLast().getIssuerX500Principal();
    // During a rotation, several authorities may have the issuer's name.
    Stream<Instant> authorityExpiry =
        authorities.stream()
            .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
            .map(NodeCredentials::getExpiry)
            .max(Comparator.naturalOrder())
            .stream();
    return Stream.concat(certificateChain.stream().map(NodeCredentials::getExpiry), authorityExpiry)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  public KeyManager createKeyManager() {
    AdvancedTlsX509KeyManager manager = new AdvancedTlsX509KeyManager();
    manager.updateIdentityCredentials(certificateChain.toArray(X509Certificate[]::new), privateKey);
    return manager;
  }

  /** Trusts only the node {@code expectedName}. */
  public TrustManager createTrustManager(String expectedName) {
    return createTrustManager((peer, _) -> requireName(peer, expectedName));
  }

  /** Checks no host name: several nodes can share a host, and a node can move to another. */
  public TrustManager createTrustManager(PeerVerifier verifier) {
    try {
      AdvancedTlsX509TrustManager manager =
          AdvancedTlsX509TrustManager.newBuilder()
              .setVerification(Verification.CERTIFICATE_ONLY_VERIFICATION)
              .setSslSocketAndEnginePeerVerifier(new EngineVerifier(verifier))
              .build();
      manager.updateTrustCredentials(authorities.toArray(X509Certificate[]::new));
      return manager;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a trust manager", e);
    }
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private void verifyChain() throws GeneralSecurityException {
    PKIXParameters parameters =
        new PKIXParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(
            CertificateFactory.getInstance("X.509").generateCertPath(certificateChain), parameters);
  }

  private void verifyKeyPair() throws GeneralSecurityException {
    if (!isKeyPair(privateKey, certificateChain.getFirst())) {
      throw new CertificateException("it does not match the node's key file");
    }
    // BoringSSL offers no signature algorithm for other curves, so every handshake would fail.
    if (privateKey instanceof ECPrivateKey key
        && !List.of(256, 384).contains(key.getParams().getCurve().getField().getFieldSize())) {
      throw new CertificateException("an EC key must be on the curve P-256 or P-384");
    }
  }

  public static boolean isKeyPair(PrivateKey privateKey, X509Certificate certificate)
      throws GeneralSecurityException {
    if (!privateKey.getAlgorithm().equals(certificate.getPublicKey().getAlgorithm())) {
      return false;
    }
    Signature signature =
        Signature.getInstance(
            privateKey.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(privateKey);
    byte[] signedBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signedBytes);
  }

  private record EngineVerifier(PeerVerifier verifier) implements SslSocketAndEnginePeerVerifier {
    @Override
    public void verifyPeerCertificate(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      verifier.verifyPeer(NodeIdentity.parseCertificate(chain[0]), engine);
    }

    @Override
    public void verifyPeerCertificate(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      throw new CertificateException("nodes connect through an SSLEngine, not through a Socket");
    }
  }
}
