package dev.catchup.cli.terminal;

/** Ends a command with a one-line message and {@link ExitCodes#ERROR}. */
public class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
