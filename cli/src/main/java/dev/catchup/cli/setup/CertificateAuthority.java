package dev.catchup.cli.setup;

import dev.catchup.protocol.tls.CertificateDirectory;
import dev.catchup.protocol.tls.NodeCredentials;
import dev.catchup.protocol.tls.NodeIdentity;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** The certificate authority of one cluster. Its keys are ECDSA P-256. */
final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3_650);
  private static final Duration NODE_VALIDITY = Duration.ofDays(825);

  /** Makes a new certificate valid on a host whose clock is behind. */
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

  private static final int SERIAL_NUMBER_BIT_COUNT = 127;

  private final CertificateDirectory directory;
  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  /** Loads the authority from {@code directory}. */
  CertificateAuthority(CertificateDirectory directory) throws IOException {
    this.directory = directory;
    privateKey = CertificateDirectory.readPrivateKey(directory.getCaKeyFile());
    certificate = selectCertificate(directory, privateKey);
  }

  /** During a rotation, {@code ca.crt} holds several authorities. */
  private static X509Certificate selectCertificate(CertificateDirectory directory, PrivateKey key)
      throws IOException {
    try {
      for (X509Certificate candidate :
          CertificateDirectory.readCertificates(directory.getCaCertificateFile())) {
        if (NodeCredentials.isKeyPair(key, candidate)) {
          return candidate;
        }
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + directory.getCaKeyFile() + ": " + e.getMessage(), e);
    }
    throw new IOException(
        "no certificate in "
            + directory.getCaCertificateFile()
            + " matches "
            + directory.getCaKeyFile());
  }

  /** Writes the key and the self-signed certificate of a new authority. */
  static void createAuthority(CertificateDirectory directory)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X500Name subject = new X500Name("CN=catchup cluster CA");
    X509v3CertificateBuilder builder =
        createBuilder(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeFiles(
        directory.getCaKeyFile(),
        keys.getPrivate(),
        directory.getCaCertificateFile(),
        signCertificate(builder, keys.getPrivate()));
  }

  /**
   * Writes a new key and a certificate for {@code node}.
   *
   * @param hosts the names and IP addresses under which HTTP clients reach the node
   */
  void issueCertificate(NodeIdentity node, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, node.role().toString())
            .addRDN(BCStyle.CN, node.name())
            .build();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};

    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::encodeHost).toArray(GeneralName[]::new);
    X509v3CertificateBuilder builder =
        createBuilder(
                JcaX500NameUtil.getSubject(certificate), subject, keys.getPublic(), NODE_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    writeFiles(
        directory.getKeyFile(node.name()),
        keys.getPrivate(),
        directory.getCertificateFile(node.name()),
        signCertificate(builder, privateKey));
  }

  private static GeneralName encodeHost(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BIT_COUNT, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE).plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws IOException, GeneralSecurityException {
    try {
      return builder
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
          .getEncoded();
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("ca.key must be an ECDSA key", e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void writeFiles(
      Path keyFile, PrivateKey key, Path certificateFile, byte[] encodedCertificate)
      throws IOException {
    NewFiles.writePrivateFile(keyFile, formatPem("PRIVATE KEY", key.getEncoded()));
    NewFiles.writePublicFile(certificateFile, formatPem("CERTIFICATE", encodedCertificate));
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
