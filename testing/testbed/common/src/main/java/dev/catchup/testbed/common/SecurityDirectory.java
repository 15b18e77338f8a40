package dev.catchup.testbed.common;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The auditor's certificate directory, with the token that the testbed's clients send. */
public record SecurityDirectory(Path path) {
  public Path getCaFile() {
    return path.resolve("ca.crt");
  }

  public Path getTokenFile() {
    return path.resolve("testbed.token");
  }

  public Path getCertificateFile(String nodeName) {
    return path.resolve("nodes").resolve(nodeName + ".crt");
  }

  public Path getKeyFile(String nodeName) {
    return path.resolve("nodes").resolve(nodeName + ".key");
  }

  /** Returns a context that trusts only the cluster's CA. */
  SSLContext createSslContext() throws IOException {
    try (InputStream input = Files.newInputStream(getCaFile())) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
      var trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot load the CA " + getCaFile(), e);
    }
  }
}
