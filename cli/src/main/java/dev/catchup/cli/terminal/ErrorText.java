package dev.catchup.cli.terminal;

import dev.catchup.spi.Secrets;
import java.io.PrintWriter;
import java.io.StringWriter;

/** Formats errors without the secrets of the configuration. */
public final class ErrorText {
  private ErrorText() {}

  public static String formatMessage(Throwable error) {
    return Secrets.redactSecrets(String.valueOf(error.getMessage()));
  }

  public static String formatStackTrace(Throwable error) {
    StringWriter trace = new StringWriter();
    error.printStackTrace(new PrintWriter(trace));
    return Secrets.redactSecrets(trace.toString());
  }
}
