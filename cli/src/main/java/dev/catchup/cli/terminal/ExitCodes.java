package dev.catchup.cli.terminal;

/** The exit codes of every command. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int LAGGING = 1;
  public static final int MISSING = 2;

  /** The status is unknown, or the command failed. */
  public static final int ERROR = 3;

  private ExitCodes() {}
}
