package dev.catchup.connector.postgresql.table;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts a publisher's text forms to those of an agent's connection. Other text is unchanged. */
final class TemporalFormat {
  private static final Pattern TIMESTAMP =
      Pattern.compile("([\\d-]{10}) ([\\d:]{8})((?:\\.\\d+)?)([+-][\\d:]+)");

  private static final Pattern INTERVAL =
      Pattern.compile(
          "(?:\\+?(-?\\d+) years? ?)?(?:\\+?(-?\\d+) mons? ?)?(?:\\+?(-?\\d+) days? ?)?"
              + "(?:\\+?(-?)0?(\\d+):0?(\\d+):0?(\\d+(?:\\.\\d+)?))?");

  private TemporalFormat() {}

  /** Converts a timestamp with any offset to UTC. */
  static String convertTimestamp(String text) {
    Matcher parts = TIMESTAMP.matcher(text);
    if (text.endsWith("+00") || !parts.matches()) {
      return text;
    }
    try {
      LocalDateTime local = LocalDateTime.parse(parts.group(1) + "T" + parts.group(2));
      LocalDateTime utc = local.minusSeconds(ZoneOffset.of(parts.group(4)).getTotalSeconds());
      String isoText = DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(utc);
      return isoText.replace('T', ' ') + parts.group(3) + "+00";
    } catch (DateTimeException _) {
      return text;
    }
  }

  /** Converts from the IntervalStyle {@code postgres} to {@code iso_8601}. */
  static String convertInterval(String text) {
    Matcher parts = INTERVAL.matcher(text);
    if (text.isEmpty() || !parts.matches()) {
      return text;
    }
    String date = formatUnits(parts, 1, "", "YMD");
    String time = parts.group(4) == null ? "" : formatUnits(parts, 5, parts.group(4), "HMS");
    if (time.isEmpty()) {
      return date.isEmpty() ? "PT0S" : "P" + date;
    }
    return "P" + date + "T" + time;
  }

  private static String formatUnits(Matcher parts, int firstGroup, String sign, String units) {
    StringBuilder result = new StringBuilder();
    for (int index = 0; index < units.length(); index++) {
      String amount = parts.group(firstGroup + index);
      if (amount != null && !amount.equals("0")) {
        result.append(sign).append(amount).append(units.charAt(index));
      }
    }
    return result.toString();
  }
}
