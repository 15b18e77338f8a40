package dev.catchup.cli.client;

import dev.catchup.cli.terminal.CommandException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Prints verdicts, and exits with the code of the worst one. */
@Command(
    name = "status",
    description = "Shows whether each view-shard is caught up, lagging, missing data or unknown.",
    footer = {
      "%nExit code: 2 if any view-shard is missing data; else 3 if any is unknown, or on",
      "an error; else 1 if any is lagging; else 0."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final int DEFAULT_TEXT_LIMIT = 10;

  @Spec CommandSpec spec = CommandSpec.create();

  @Mixin QueryOptions options = new QueryOptions();

  @Option(names = "--host", paramLabel = "AGENT", description = "Only what this copy agent owns.")
  @Nullable String host;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List the N worst view-shards. Default: 10, or all with --json.")
  @Nullable Integer limit;

  @Override
  public Integer call() {
    JsonNode response =
        options
            .createClient()
            .fetchJson(
                new MonitorClient.Request(
                    "/api/v1/status", createParameters(), "verdicts", StatusCommand::hasQuorum));
    Status worstStatus = findWorstStatus(response.path("summary"));
    PrintWriter writer = spec.commandLine().getOut();
    if (options.isJson) {
      QueryOptions.printJson(writer, response);
    } else {
      StatusPrinter.printStatus(writer, response);
    }
    return worstStatus.getExitCode();
  }

  private Map<String, String> createParameters() {
    Map<String, String> parameters = options.createParameters();
    if (host != null) {
      parameters.put("host", host);
    }
    if (limit != null && limit < 1) {
      throw new CommandException("--limit must be at least 1, but is " + limit);
    }
    if (limit != null || !options.isJson) {
      parameters.put("limit", Integer.toString(limit != null ? limit : DEFAULT_TEXT_LIMIT));
    }
    return parameters;
  }

  private static boolean hasQuorum(JsonNode response) {
    return response
        .path("verdicts")
        .valueStream()
        .noneMatch(verdict -> verdict.path("reason").stringValue("").equals("no_quorum"));
  }

  /** An empty selection is an error, so that a misspelled filter never reads as caught up. */
  private static Status findWorstStatus(JsonNode summary) {
    return Arrays.stream(Status.values())
        .filter(status -> summary.path(status.name()).asLong(0) > 0)
        .max(Comparator.naturalOrder())
        .orElseThrow(
            () -> new CommandException("no view-shard matches --view, --shard and --host"));
  }
}
