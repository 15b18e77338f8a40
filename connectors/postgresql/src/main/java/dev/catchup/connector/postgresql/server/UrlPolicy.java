package dev.catchup.connector.postgresql.server;

import dev.catchup.spi.InvalidOptionException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.logging.Logger;
import java.util.regex.Matcher;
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

  /** The form of libpq: {@code postgresql://USER:PASSWORD@HOSTS/DATABASE?PARAMETERS}. */
  private static final Pattern CONNECTION_URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^/?]*))?@)?(?<hosts>[^@/?]+)"
              + "(?:/(?<database>[^@?]*))?(?:\\?(?<parameters>.*))?");

  static {
    URL_LOGGERS.forEach(logger -> logger.setFilter(_ -> false));
  }

  private UrlPolicy() {}

  /** Converts a connection URI, and returns any other text as it is. */
  static String convertToJdbcUrl(String url) {
    Matcher uri = CONNECTION_URI.matcher(url);
    if (!uri.matches()) {
      return url;
    }
    StringJoiner parameters = new StringJoiner("&", "?", "").setEmptyValue("");
    for (String name : List.of("user", "password")) {
      if (uri.group(name) != null) {
        parameters.add(name + "=" + uri.group(name).replace("&", "%26"));
      }
    }
    if (uri.group("parameters") != null) {
      // The driver ignores a name that it does not know, and this one is a security setting.
      parameters.add(uri.group("parameters").replace("channel_binding=", "channelBinding="));
    }
    String database = Objects.requireNonNullElse(uri.group("database"), "");
    // Only the driver decodes a plus sign as a space.
    return "jdbc:postgresql://"
        + uri.group("hosts")
        + "/"
        + (database + parameters).replace("+", "%2B");
  }

  static void checkUrl(String optionName, String url) {
    Properties properties = Driver.parseURL(url, null);
    if (properties == null
        || properties.getProperty(PGProperty.PG_HOST.getName(), "").contains("@")
        || properties.stringPropertyNames().stream()
            .filter(name -> !name.endsWith("password"))
            .anyMatch(name -> MISPLACED_PASSWORD.matcher(properties.getProperty(name)).find())) {
      throw new InvalidOptionException(
          optionName,
          "option '"
              + optionName
              + "' must have the form postgresql://USER@HOST:PORT/DATABASE or"
              + " jdbc:postgresql://HOST:PORT/DATABASE?NAME=VALUE&NAME=VALUE, with URL-encoded values");
    }
  }

  /** Removes the parameters whose name matches the regular expression {@code namePattern}. */
  static String removeParameters(String url, String namePattern) {
    return url.replaceAll("(?<=[?&])(" + namePattern + ")=[^&]*&?", "");
  }
}
