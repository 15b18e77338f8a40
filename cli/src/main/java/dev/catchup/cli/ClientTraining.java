package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.catchup.cli.terminal.ExitCodes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * Runs {@code status} against servers of its own, with and without TLS, so that the JVM can cache
 * the classes that client commands load.
 */
final class ClientTraining {
  private static final String RESPONSE =
      """
      {"summary": {"LAGGING": 2}, "views": {"a": {"LAGGING": 2}},
       "verdicts": [{"view": "a", "shard": 0, "status": "LAGGING", "lag_seconds": 6.5}]}
      """;

  /** Protects a key that exists only for this run. */
  private static final String PASSWORD = "training";

  private ClientTraining() {}

  static void main() throws IOException, GeneralSecurityException, InterruptedException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    runStatus(HttpServer.create(address, 0), "--limit=1");

    Path directory = Files.createTempDirectory("catchup-training");
    Path certificateFile = directory.resolve("ca.crt");
    try {
      KeyStore keyStore = generateKey(directory.resolve("key.p12"));
      Files.write(certificateFile, keyStore.getCertificate("server").getEncoded());
      KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
      keys.init(keyStore, PASSWORD.toCharArray());
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      HttpsServer server = HttpsServer.create(address, 0);
      server.setHttpsConfigurator(new HttpsConfigurator(context));
      runStatus(server, "--json", "--ca-file=" + certificateFile);
    } finally {
      Files.deleteIfExists(certificateFile);
      Files.delete(directory);
    }
  }

  /**
   * The JDK has no API that issues a certificate, and a client's class path has no library that
   * does.
   */
  private static KeyStore generateKey(Path file)
      throws IOException, GeneralSecurityException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-alias", "server", "-keystore", file.toString()));
    command.addAll(List.of("-storepass", PASSWORD, "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-dname", "CN=localhost", "-ext", "SAN=dns:localhost"));
    try {
      Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
      if (keytool.waitFor() != 0) {
        throw new IOException("keytool failed: " + output);
      }
      return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static void runStatus(HttpServer server, String... options) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(RESPONSE.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      String scheme = server instanceof HttpsServer ? "https" : "http";
      List<String> arguments = new ArrayList<>(List.of("status"));
      arguments.add("--url=" + scheme + "://localhost:" + server.getAddress().getPort());
      arguments.addAll(List.of(options));
      int exitCode =
          Main.createCommandLine("status")
              .setOut(new PrintWriter(Writer.nullWriter()))
              .execute(arguments.toArray(String[]::new));
      if (exitCode != ExitCodes.LAGGING) {
        throw new IllegalStateException("catchup " + arguments + " exited with " + exitCode);
      }
    } finally {
      server.stop(0);
    }
  }
}
