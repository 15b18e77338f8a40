package dev.catchup.cli.client;

import dev.catchup.cli.terminal.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The credentials for a secured monitor. No option takes the token itself, which ps would show. */
final class CredentialOptions {
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The file that holds the bearer token. Default: the value of CATCHUP_TOKEN.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:CATCHUP_CA_FILE}",
      description = "The cluster's ca.crt. Default: CATCHUP_CA_FILE, or the JDK's trust store.")
  @Nullable Path caFile;

  /** Returns the scheme of a URL that has none. */
  String getDefaultScheme() {
    return caFile != null || readToken().isPresent() ? "https" : "http";
  }

  /** Returns what adds the credentials to a connection. It never sends a token without TLS. */
  Consumer<HttpURLConnection> createAuthenticator() {
    Optional<String> token = readToken();
    Optional<SSLSocketFactory> socketFactory =
        Optional.ofNullable(caFile).map(CredentialOptions::createSocketFactory);
    return connection -> {
      if (connection instanceof HttpsURLConnection secure) {
        socketFactory.ifPresent(secure::setSSLSocketFactory);
        token.ifPresent(value -> secure.setRequestProperty("Authorization", "Bearer " + value));
      }
    };
  }

  private Optional<String> readToken() {
    if (tokenFile == null) {
      return Optional.ofNullable(System.getenv("CATCHUP_TOKEN"))
          .filter(text -> !text.isBlank())
          .map(text -> parseToken(text, "CATCHUP_TOKEN"));
    }
    try {
      return Optional.of(parseToken(Files.readString(tokenFile), "--token-file"));
    } catch (IOException e) {
      // Omits the path, which may be the token itself.
      throw new CommandException("cannot read --token-file: " + e.getClass().getSimpleName());
    }
  }

  private static String parseToken(String text, String origin) {
    String token = text.replace("\uFEFF", "").strip();
    if (!token.matches("\\p{Graph}+")) {
      throw new CommandException(origin + " must hold one token of printable ASCII characters");
    }
    return token;
  }

  private static SSLSocketFactory createSocketFactory(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException("cannot read a PEM certificate from " + file + ": " + e, e);
    }
  }
}
