package dev.catchup.monitor.http;

import com.google.common.io.Resources;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.ServerCacheControl;
import com.linecorp.armeria.server.RedirectService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.file.FileService;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Properties;

/** Serves the web UI from the class path. The files hold no data; the page reads the API. */
final class WebUi {
  /** The page loads nothing from elsewhere, and runs no inline script. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'";

  private WebUi() {}

  static void addRoutes(ServerBuilder builder) throws IOException {
    builder.service("/", new RedirectService("/ui/"));
    builder.service("/ui", new RedirectService("/ui/"));
    builder.serviceUnder("/ui/", createFileService("dev/catchup/monitor/ui"));
    builder.serviceUnder(
        "/ui/lit/", createFileService("META-INF/resources/webjars/lit-html/" + readLitVersion()));
  }

  private static FileService createFileService(String directory) {
    return FileService.builder(WebUi.class.getClassLoader(), directory)
        .addHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .addHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
        .cacheControl(ServerCacheControl.REVALIDATED)
        .build();
  }

  private static String readLitVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream input =
        Resources.getResource("META-INF/maven/org.webjars.npm/lit-html/pom.properties")
            .openStream()) {
      properties.load(input);
    }
    return Objects.requireNonNull(properties.getProperty("version"));
  }
}
