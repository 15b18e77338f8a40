package dev.catchup.connector.postgresql.server;

import dev.catchup.spi.InvalidOptionException;
import java.util.List;
import java.util.Properties;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Validates a JDBC URL, and keeps the password that it may contain out of every message. */
final class UrlPolicy {
  /** These log the URL or its parts. The list keeps the loggers, and so their filters, alive. */
  private static final List<Logger> URL_LOGGERS =
      List.of(
          Logger.getLogger("org.postgresql.Driver"),
          Logger.getLogger("org.postgresql.util.PGPropertyUtil"));

  /** After a wrong separator, the server would quote the password as part of a name. */
  private static final Pattern MISPLACED_PASSWORD = Pattern.compile("(?i)password\\s*=");

  static {
    URL_LOGGERS.forEach(logger -> logger.setFilter(_ -> false));
  }

  private UrlPolicy() {}

  static void checkUrl(String url) {
    Properties properties = Driver.parseURL(url, null);
    if (properties == null
        || properties.getProperty(PGProperty.PG_HOST.getName(), "").contains("@")
        || properties.stringPropertyNames().stream()
            .filter(name -> !name.endsWith("password"))
            .anyMatch(name -> MISPLACED_PASSWORD.matcher(properties.getProperty(name)).find())) {
      throw new InvalidOptionException(
          "url",
          "option 'url' must have the form"
              + " jdbc:postgresql://HOST:PORT/DATABASE?NAME=VALUE&NAME=VALUE, with URL-encoded values");
    }
  }
}
