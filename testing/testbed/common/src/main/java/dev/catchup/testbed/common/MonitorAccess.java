package dev.catchup.testbed.common;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** What an HTTP client needs to be accepted by the monitors. */
public record MonitorAccess(@Nullable SSLContext sslContext, Map<String, String> headers) {
  /** For monitors on loopback that have no {@code security} section. */
  public static final MonitorAccess PLAINTEXT = new MonitorAccess(null, Map.of());

  public static MonitorAccess readDirectory(SecurityDirectory directory) throws IOException {
    return new MonitorAccess(
        directory.createSslContext(),
        Map.of("Authorization", "Bearer " + Files.readString(directory.getTokenFile())));
  }

  public HttpClient createClient() {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return (sslContext == null ? builder : builder.sslContext(sslContext)).build();
  }

  public HttpRequest.Builder createRequest(URI url) {
    HttpRequest.Builder builder = HttpRequest.newBuilder(url);
    headers.forEach(builder::header);
    return builder;
  }
}
