package dev.catchup.cli.client;

import dev.catchup.cli.terminal.CommandException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands whose {@code --timeout} concerns the connection. */
class ClientOptions extends ConnectionOptions {
  private static final int MAX_TIMEOUT_SECONDS = 3600;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The connect and read timeout for each monitor. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = DEFAULT_TIMEOUT_SECONDS;

  @Override
  Duration getTimeout() {
    if (timeoutSeconds < 1 || timeoutSeconds > MAX_TIMEOUT_SECONDS) {
      throw new CommandException(
          "--timeout must be from 1 to " + MAX_TIMEOUT_SECONDS + ", but is " + timeoutSeconds);
    }
    return Duration.ofSeconds(timeoutSeconds);
  }
}
