package dev.catchup.testbed.common.scenario;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The duration syntax of scenario files and testbed options. */
public final class Durations {
  private static final Pattern SYNTAX =
      Pattern.compile("([+-]?\\d{1,9}(?:\\.\\d+)?) ?(ms|s|m|h|d)");

  private Durations() {}

  /** Parses a signed number with a unit, such as 150ms, 1.5s or -2h. */
  public static Duration parseDuration(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = SYNTAX.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a duration such as 150ms, 5s, 2m, 1h or 1d");
    }
    long unitMillis =
        switch (matcher.group(2)) {
          case "ms" -> 1;
          case "s" -> 1_000;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          default -> 86_400_000;
        };
    return Duration.ofMillis(Math.round(Double.parseDouble(matcher.group(1)) * unitMillis));
  }

  public static double convertToSeconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }
}
