package dev.catchup.cli.server;

import com.google.common.base.Throwables;
import dev.catchup.spi.Secrets;

/** Formats errors without the secrets of the configuration. */
public final class ErrorText {
  private ErrorText() {}

  public static String formatMessage(Throwable error) {
    return Secrets.redactSecrets(String.valueOf(error.getMessage()));
  }

  public static String formatStackTrace(Throwable error) {
    return Secrets.redactSecrets(Throwables.getStackTraceAsString(error));
  }
}
