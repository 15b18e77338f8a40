package dev.catchup.config;

import java.nio.file.Path;

/** Rejects a configuration file. The message has the form {@code file:line: cause}. */
public class ConfigException extends RuntimeException {
  public ConfigException(Path file, int lineNumber, String cause) {
    super(file + ":" + lineNumber + ": " + cause);
  }

  /** For a cause that belongs to no line, such as an unreadable file. */
  public ConfigException(Path file, String cause) {
    super(file + ": " + cause);
  }
}
