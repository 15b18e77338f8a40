package dev.catchup.cli.client;

import dev.catchup.cli.terminal.CommandException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The options that every client command has. */
final class QueryOptions {
  private static final int MAX_TIMEOUT_SECONDS = 3600;

  @Option(names = "--view", paramLabel = "VIEW", description = "Only this view.")
  @Nullable String view;

  @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
  @Nullable Integer shard;

  @Option(names = "--json", description = "Print the monitor's response as JSON.")
  boolean isJson;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:CATCHUP_URL:-http://127.0.0.1:7420}",
      description = "The monitors, tried in order. Default: CATCHUP_URL, or http://127.0.0.1:7420.")
  List<String> urls = List.of();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The connect and read timeout for each monitor. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 5;

  MonitorClient createClient() {
    if (timeoutSeconds < 1 || timeoutSeconds > MAX_TIMEOUT_SECONDS) {
      throw new CommandException(
          "--timeout must be from 1 to " + MAX_TIMEOUT_SECONDS + ", but is " + timeoutSeconds);
    }
    return new MonitorClient(
        urls.stream().map(QueryOptions::parseBaseUrl).toList(), Duration.ofSeconds(timeoutSeconds));
  }

  /** Returns a modifiable map of the query parameters that these options set. */
  Map<String, String> createParameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    if (view != null) {
      parameters.put("view", view);
    }
    if (shard != null) {
      parameters.put("shard", shard.toString());
    }
    return parameters;
  }

  /** Prints ASCII only, which is safe for any terminal and any locale. */
  static void printJson(PrintWriter writer, JsonNode response) {
    writer.println(
        JsonMapper.shared()
            .writerWithDefaultPrettyPrinter()
            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
            .writeValueAsString(response));
  }

  private static URI parseBaseUrl(String text) {
    String message =
        "expected a monitor URL such as http://127.0.0.1:7420, but found '" + text + "'";
    try {
      String prefix = text.contains("://") ? "" : "http://";
      URI url = new URI(prefix + text.strip().replaceAll("/+$", ""));
      if (!url.getScheme().matches("(?i)https?")
          || url.getHost() == null
          || url.getPort() > 65_535
          || url.getRawQuery() != null
          || url.getRawFragment() != null) {
        throw new CommandException(message);
      }
      return url;
    } catch (URISyntaxException e) {
      throw new CommandException(message, e);
    }
  }
}
