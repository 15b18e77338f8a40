package dev.catchup.spi;

import java.io.IOException;

/**
 * States that the store is readable, but cannot be audited with the present configuration. The
 * status is then UNKNOWN with the reason {@code configuration_mismatch}.
 */
public final class ConfigurationMismatchException extends IOException {
  /** The {@code message} names the cause and the remedy, and quotes no secret and no record. */
  public ConfigurationMismatchException(String message) {
    super(message);
  }

  public ConfigurationMismatchException(String message, Throwable cause) {
    super(message, cause);
  }
}
