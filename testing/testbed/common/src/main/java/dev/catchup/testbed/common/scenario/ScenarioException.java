package dev.catchup.testbed.common.scenario;

/**
 * A scenario file that cannot be read or is invalid; the message names the file, line and cause.
 */
public final class ScenarioException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ScenarioException(String message) {
    super(message);
  }

  ScenarioException(String fileName, int line, String cause) {
    this(fileName + ":" + line + ": " + cause);
  }
}
