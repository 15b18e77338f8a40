package dev.catchup.connector.postgresql.copy;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import java.util.Arrays;

/**
 * Where a copy's watermark comes from. It is declared rather than detected, because a server cannot
 * tell whether it follows the source itself or another copy, whose LSNs mean nothing to the source.
 */
public enum WatermarkSource {
  /** The table has no watermark. */
  INFERRED,
  /** The progress of the subscription that writes the table. */
  SUBSCRIPTION,
  /** The replay LSN of a physical standby. */
  REPLAY;

  private static final String OPTION_NAME = "watermark_source";

  public static WatermarkSource parseOption(Options options) {
    String text = options.findString(OPTION_NAME).orElse(INFERRED.name());
    return Arrays.stream(values())
        .filter(source -> source.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidOptionException(
                    OPTION_NAME,
                    "option '%s' must be inferred, subscription or replay, but is '%s'"
                        .formatted(OPTION_NAME, text)));
  }
}
