package dev.catchup.cli.client;

import dev.catchup.cli.terminal.ExitCodes;
import dev.catchup.cli.terminal.Position;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/**
 * Blocks until a position is verified. Uses short requests, so it outlasts the loss of a monitor.
 */
@Command(
    name = "wait",
    description = "Waits until a view-shard is verified through a position.",
    footer = {
      "%nExit code: 0 once verified. After the timeout, 2 if the view-shard is missing",
      "data, 3 if it is unknown or on an error, and otherwise 1."
    })
public final class WaitCommand implements Callable<Integer> {
  private static final Duration MAX_REQUEST_DURATION = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  @Spec CommandSpec spec = CommandSpec.create();

  @Mixin ConnectionOptions options = new ConnectionOptions();

  @Option(names = "--view", paramLabel = "VIEW", required = true, description = "The view.")
  String view = "";

  @Option(names = "--shard", paramLabel = "N", required = true, description = "The shard.")
  int shard;

  @Option(
      names = "--position",
      paramLabel = "P",
      required = true,
      description = "The log position, or a PostgreSQL LSN.")
  Position position = new Position(0);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Such as 30s or 5m. Default: 1m.")
  Duration timeout = Duration.ofMinutes(1);

  @Override
  public Integer call() throws InterruptedException {
    JsonNode response = waitForResponse();
    boolean isVerified = isVerified(response);
    PrintWriter writer = spec.commandLine().getOut();
    options.printResponse(
        writer,
        response,
        () -> {
          writer.println(
              "Position "
                  + position.value()
                  + (isVerified ? " is verified." : " was not verified within the timeout."));
          StatusPrinter.printVerdict(writer, response.path("verdict"));
        });
    if (isVerified) {
      return ExitCodes.SUCCESS;
    }
    return Math.max(
        ExitCodes.LAGGING, VerdictText.getStatus(response.path("verdict")).getExitCode());
  }

  private JsonNode waitForResponse() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    MonitorClient client = options.createClientWithDeadline(timeout, MAX_REQUEST_DURATION);
    Map<String, String> parameters =
        Map.of(
            "view",
            view,
            "shard",
            Integer.toString(shard),
            "position",
            Long.toString(position.value()),
            MonitorClient.TIMEOUT_PARAMETER,
            ConnectionOptions.formatSeconds(timeout));
    while (true) {
      try {
        JsonNode response =
            client.fetchJson(
                new MonitorClient.Request(
                    "/api/v1/wait", parameters, "verified", VerdictText::hasQuorum));
        if (isVerified(response) || System.nanoTime() - deadlineNanos >= 0) {
          return response;
        }
      } catch (MonitorClient.UnavailableException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static boolean isVerified(JsonNode response) {
    return response.path("verified").booleanValue(false);
  }
}
