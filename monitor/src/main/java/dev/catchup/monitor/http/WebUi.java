package dev.catchup.monitor.http;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.ServerCacheControl;
import com.linecorp.armeria.server.RedirectService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.file.FileService;

/** Serves the web UI from the class path. The files hold no data; the page reads the API. */
final class WebUi {
  /** The page loads nothing from elsewhere, and runs no inline script. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'";

  private WebUi() {}

  static void addRoutes(ServerBuilder builder) {
    builder.service("/", new RedirectService("/ui/"));
    builder.service("/ui", new RedirectService("/ui/"));
    builder.serviceUnder(
        "/ui/",
        FileService.builder(WebUi.class.getClassLoader(), "dev/catchup/monitor/ui")
            .addHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
            .addHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
            .cacheControl(ServerCacheControl.REVALIDATED)
            .build());
  }
}
