package dev.catchup.cli.client;

import dev.catchup.cli.terminal.ExitCodes;

/** The status of a view-shard, in ascending order of precedence for the exit code. */
enum Status {
  CAUGHT_UP(ExitCodes.SUCCESS),
  LAGGING(ExitCodes.LAGGING),
  UNKNOWN(ExitCodes.ERROR),
  MISSING(ExitCodes.MISSING);

  private final int exitCode;

  Status(int exitCode) {
    this.exitCode = exitCode;
  }

  int getExitCode() {
    return exitCode;
  }
}
