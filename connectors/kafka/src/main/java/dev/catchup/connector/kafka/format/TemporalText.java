package dev.catchup.connector.kafka.format;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Dates, times and intervals as PostgreSQL prints them in ISO style, in the time zone UTC. */
final class TemporalText {
  private static final String CONNECT = "org.apache.kafka.connect.data.";
  private static final String DEBEZIUM = "io.debezium.time.";

  /** The values by which the JDBC driver, and so Debezium, stands for the infinities. */
  private static final long POSITIVE_INFINITY_COUNT = 9_223_372_036_825_200_000L;

  private static final long NEGATIVE_INFINITY_COUNT = -9_223_372_036_832_400_000L;

  /** PostgreSQL has no finite date outside of these years. Year 0 is 1 BC. */
  private static final int MAX_YEAR = 5_874_897;

  private static final int MIN_YEAR = -4713;

  /** Before release 3.7, Debezium's day count of the positive infinity overflows to this date. */
  private static final LocalDate OVERFLOWED_INFINITY_DATE = LocalDate.of(-5_877_611, 6, 21);

  private static final Pattern ISO_TIME =
      Pattern.compile("(\\d+):(\\d\\d)(?::(\\d\\d(?:\\.\\d+)?))?(Z|[+-][\\d:]+)?");
  private static final Pattern ISO_INTERVAL = Pattern.compile("(-?P[^T]*)T(.+)");

  private TemporalText() {}

  /** Returns null if {@code typeName} is not temporal. */
  static @Nullable String formatValue(String typeName, JsonNode value) {
    return switch (typeName) {
      case CONNECT + "Date", DEBEZIUM + "Date" ->
          formatDate(LocalDate.ofEpochDay(value.longValue()), "");
      case CONNECT + "Time", DEBEZIUM + "Time" -> formatTime(Duration.ofMillis(value.longValue()));
      case DEBEZIUM + "MicroTime" -> formatTime(Duration.of(value.longValue(), ChronoUnit.MICROS));
      case DEBEZIUM + "NanoTime" -> formatTime(Duration.ofNanos(value.longValue()));
      case CONNECT + "Timestamp", DEBEZIUM + "Timestamp" ->
          formatEpoch(value.longValue(), ChronoUnit.MILLIS);
      case DEBEZIUM + "MicroTimestamp" -> formatEpoch(value.longValue(), ChronoUnit.MICROS);
      case DEBEZIUM + "NanoTimestamp" -> formatEpoch(value.longValue(), ChronoUnit.NANOS);
      case DEBEZIUM + "IsoDate" ->
          formatDate(LocalDate.parse(value.stringValue().replace("Z", "")), "");
      case DEBEZIUM + "IsoTime" -> formatIsoTime(value.stringValue(), false);
      case DEBEZIUM + "ZonedTime" -> formatIsoTime(value.stringValue(), true);
      case DEBEZIUM + "IsoTimestamp" -> formatIsoTimestamp(value.stringValue(), "");
      case DEBEZIUM + "ZonedTimestamp" -> formatIsoTimestamp(value.stringValue(), "+00");
      case DEBEZIUM + "MicroDuration" ->
          formatInterval(Period.ZERO, Duration.of(value.longValue(), ChronoUnit.MICROS));
      case DEBEZIUM + "NanoDuration" ->
          formatInterval(Period.ZERO, Duration.ofNanos(value.longValue()));
      case DEBEZIUM + "Interval" -> formatIsoInterval(value.stringValue());
      default ->
          typeName.startsWith(DEBEZIUM + "Structured")
              ? formatStruct(typeName.substring(DEBEZIUM.length()), value)
              : null;
    };
  }

  private static @Nullable String formatStruct(String simpleName, JsonNode struct) {
    if (struct.path("specialValue").isString()) {
      return struct.get("specialValue").stringValue().startsWith("NEGATIVE")
          ? "-infinity"
          : "infinity";
    }
    ZoneOffset offset = ZoneOffset.ofTotalSeconds(struct.path("offsetSeconds").asInt(0));
    return switch (simpleName) {
      case "StructuredDate" -> formatDate(readDate(struct), "");
      case "StructuredTime" -> formatTime(readTime(struct, ""));
      case "StructuredZonedTime" -> formatTime(readTime(struct, "")) + formatOffset(offset);
      case "StructuredTimestamp", "StructuredZonedTimestamp" ->
          formatTimestamp(
              readDate(struct).atStartOfDay().plus(readTime(struct, "")).toInstant(offset),
              simpleName.contains("Zoned") ? "+00" : "");
      case "StructuredDuration" ->
          formatInterval(
              Period.of(
                  struct.path("years").asInt(0),
                  struct.path("months").asInt(0),
                  struct.path("days").asInt(0)),
              readTime(struct, "s"));
      default -> null;
    };
  }

  private static LocalDate readDate(JsonNode struct) {
    return LocalDate.of(
        struct.path("year").intValue(),
        struct.path("month").intValue(),
        struct.path("day").intValue());
  }

  /** The members of a duration have plural names. */
  private static Duration readTime(JsonNode struct, String nameSuffix) {
    return Duration.ofHours(struct.path("hour" + nameSuffix).asLong(0))
        .plusMinutes(struct.path("minute" + nameSuffix).asLong(0))
        .plusSeconds(struct.path("second" + nameSuffix).asLong(0))
        .plusNanos(struct.path("nanos").asLong(0));
  }

  private static String formatEpoch(long count, ChronoUnit unit) {
    // For a column of milliseconds, Debezium may divide the count as if it were microseconds.
    boolean isDividedInfinity =
        unit == ChronoUnit.MILLIS && count == POSITIVE_INFINITY_COUNT / 1000;
    if (isDividedInfinity || count >= POSITIVE_INFINITY_COUNT || count <= NEGATIVE_INFINITY_COUNT) {
      return count > 0 ? "infinity" : "-infinity";
    }
    return formatTimestamp(Instant.EPOCH.plus(count, unit), "");
  }

  private static String formatIsoTimestamp(String text, String zoneSuffix) {
    return text.endsWith("infinity")
        ? text
        : formatTimestamp(OffsetDateTime.parse(text).toInstant(), zoneSuffix);
  }

  private static String formatTimestamp(Instant instant, String zoneSuffix) {
    LocalDateTime time = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
    return formatDate(
        time.toLocalDate(),
        " " + formatTime(Duration.ofNanos(time.toLocalTime().toNanoOfDay())) + zoneSuffix);
  }

  private static String formatDate(LocalDate date, String timeSuffix) {
    int year = date.getYear();
    if (date.equals(OVERFLOWED_INFINITY_DATE)) {
      return "infinity";
    }
    if (year > MAX_YEAR || year < MIN_YEAR) {
      return year > 0 ? "infinity" : "-infinity";
    }
    return padNumber(year > 0 ? year : 1 - year, 4)
        + "-"
        + padNumber(date.getMonthValue(), 2)
        + "-"
        + padNumber(date.getDayOfMonth(), 2)
        + timeSuffix
        + (year > 0 ? "" : " BC");
  }

  /** {@link OffsetTime} cannot parse the legal time 24:00:00. */
  private static String formatIsoTime(String text, boolean hasZone) {
    Matcher parts = matchText(ISO_TIME, text);
    Duration time =
        Duration.parse(
            "PT"
                + parts.group(1)
                + "H"
                + parts.group(2)
                + "M"
                + Objects.requireNonNullElse(parts.group(3), "0")
                + "S");
    return formatTime(time)
        + (hasZone
            ? formatOffset(ZoneOffset.of(Objects.requireNonNullElse(parts.group(4), "Z")))
            : "");
  }

  /** A time of MySQL may be negative, or exceed a day. */
  private static String formatTime(Duration time) {
    Duration magnitude = time.abs();
    return (time.isNegative() ? "-" : "")
        + padNumber(magnitude.toHours(), 2)
        + ":"
        + padNumber(magnitude.toMinutesPart(), 2)
        + ":"
        + padNumber(magnitude.toSecondsPart(), 2)
        + formatFraction(magnitude);
  }

  private static String formatOffset(ZoneOffset offset) {
    return offset.getTotalSeconds() == 0 ? "+00" : offset.getId().replaceFirst(":00$", "");
  }

  private static String formatIsoInterval(String text) {
    Matcher parts = matchText(ISO_INTERVAL, text);
    return formatInterval(Period.parse(parts.group(1)), Duration.parse("PT" + parts.group(2)));
  }

  /** Omits each part that is zero. Every part has its own sign. */
  private static String formatInterval(Period period, Duration time) {
    Duration magnitude = time.abs();
    String sign = time.isNegative() ? "-" : "";
    String seconds = magnitude.toSecondsPart() + formatFraction(magnitude);
    String timeText =
        formatPart(sign, magnitude.toHours(), "H")
            + formatPart(sign, magnitude.toMinutesPart(), "M")
            + (seconds.equals("0") ? "" : sign + seconds + "S");
    Period normalized = period.normalized();
    String dateText =
        formatPart("", normalized.getYears(), "Y")
            + formatPart("", normalized.getMonths(), "M")
            + formatPart("", normalized.getDays(), "D");
    if (timeText.isEmpty()) {
      return dateText.isEmpty() ? "PT0S" : "P" + dateText;
    }
    return "P" + dateText + "T" + timeText;
  }

  private static String formatPart(String sign, long count, String unit) {
    return count == 0 ? "" : sign + count + unit;
  }

  private static String formatFraction(Duration time) {
    return BigDecimal.valueOf(time.toNanosPart(), 9)
        .stripTrailingZeros()
        .toPlainString()
        .substring(1);
  }

  private static String padNumber(long value, int digitCount) {
    String digits = Long.toString(value);
    return "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
  }

  private static Matcher matchText(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      throw new DateTimeException("the text does not match " + pattern);
    }
    return matcher;
  }
}
