package dev.catchup.protocol.tls;

import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/** The layout of {@code security.certificate_directory}. Every file is PEM; keys are PKCS #8. */
public record CertificateDirectory(Path path) {
  public Path getCaCertificateFile() {
    return path.resolve("ca.crt");
  }

  /** Only the host that issues certificates has this file. */
  public Path getCaKeyFile() {
    return path.resolve("ca.key");
  }

  public Path getCertificateFile(String nodeName) {
    return path.resolve("nodes", nodeName + ".crt");
  }

  public Path getKeyFile(String nodeName) {
    return path.resolve("nodes", nodeName + ".key");
  }

  /** Returns at least one certificate. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates = List.of(CertificateUtils.getX509Certificates(input));
      if (certificates.isEmpty()) {
        throw new IOException("the file is empty");
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException("cannot read a PEM certificate from " + file + ": " + e, e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateUtils.getPrivateKey(input);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      // The message of a decoding error can quote the key.
      throw new IOException(
          "cannot read an unencrypted PKCS #8 key from %s: %s"
              .formatted(file, e.getClass().getSimpleName()));
    }
  }
}
