package dev.catchup.testbed.runner.support;

/** A failure of the testbed itself, with a message that is fit for the user. */
public final class TestbedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TestbedException(String message) {
    super(message);
  }

  public TestbedException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
