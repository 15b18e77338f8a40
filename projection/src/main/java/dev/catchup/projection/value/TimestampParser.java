package dev.catchup.projection.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Year;
import java.time.ZoneOffset;

/**
 * Parses ISO-8601 and PostgreSQL's text form, {@code 2027-01-07[T ]09:14[:03[.12]][Z|+01[:30]]}, in
 * one pass. It runs for each document, where {@code DateTimeFormatter} would allocate a field map.
 */
public final class TimestampParser {
  private static final int NANOS_PER_SECOND = 1_000_000_000;
  private static final int MAX_EPOCH_SCALE = 30;

  /** PostgreSQL counts the years before 1 backwards, without a year 0. */
  private static final String ERA_SUFFIX = " BC";

  private final CharSequence text;
  private int index;

  private TimestampParser(CharSequence text) {
    this.text = text;
  }

  /** Tells an epoch number in text form from a date, which has a hyphen after a digit. */
  public static boolean isEpochNumber(CharSequence text) {
    for (int index = 1; index < text.length(); index++) {
      if (text.charAt(index) == '-' && Character.isDigit(text.charAt(index - 1))) {
        return false;
      }
    }
    return Numbers.findNonFiniteValue(text).isEmpty();
  }

  /** Parses a timestamp. A missing offset is UTC, and a missing time is midnight. */
  public static Instant parseText(CharSequence text) {
    double nonFiniteValue = Numbers.findNonFiniteValue(text).orElse(0);
    if (Double.isInfinite(nonFiniteValue)) {
      return nonFiniteValue > 0 ? Instant.MAX : Instant.MIN;
    }
    try {
      return new TimestampParser(text).readTimestamp();
    } catch (DateTimeException e) {
      throw createSyntaxException();
    }
  }

  public static Instant convertEpoch(long count, TimestampUnit unit) {
    long unitsPerSecond = NANOS_PER_SECOND / unit.getNanos();
    try {
      return Instant.ofEpochSecond(
          Math.floorDiv(count, unitsPerSecond),
          Math.floorMod(count, unitsPerSecond) * unit.getNanos());
    } catch (DateTimeException e) {
      throw createRangeException();
    }
  }

  public static Instant convertEpoch(BigDecimal count, TimestampUnit unit) {
    if (Math.abs((long) count.scale()) > MAX_EPOCH_SCALE) {
      throw createRangeException();
    }
    BigDecimal seconds = count.multiply(BigDecimal.valueOf(unit.getNanos(), 9));
    BigDecimal wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR);
    try {
      return Instant.ofEpochSecond(
          wholeSeconds.longValueExact(),
          seconds.subtract(wholeSeconds).movePointRight(9).longValue());
    } catch (DateTimeException | ArithmeticException e) {
      throw createRangeException();
    }
  }

  private Instant readTimestamp() {
    int year = readYear();
    int month = readPairAfter('-');
    int day = readPairAfter('-');
    boolean hasTime = skipChar('T') || (!isAtSuffix(ERA_SUFFIX) && skipChar(' '));
    LocalTime time = hasTime ? readTime() : LocalTime.MIDNIGHT;
    ZoneOffset offset = readOffset();
    boolean isBeforeCommonEra = isAtSuffix(ERA_SUFFIX);
    if (index != text.length() && !isBeforeCommonEra) {
      throw createSyntaxException();
    }
    return LocalDate.of(isBeforeCommonEra ? 1 - year : year, month, day)
        .atTime(time)
        .toInstant(offset);
  }

  private int readYear() {
    boolean isNegative = !skipChar('+') && skipChar('-');
    int year = readDigits(4);
    while (isAtDigit() && year <= Year.MAX_VALUE / 10) {
      year = year * 10 + readDigits(1);
    }
    return isNegative ? -year : year;
  }

  private boolean isAtSuffix(String suffix) {
    return text.length() - index == suffix.length() && text.toString().endsWith(suffix);
  }

  private LocalTime readTime() {
    int hour = readDigits(2);
    int minute = readPairAfter(':');
    if (!skipChar(':')) {
      return LocalTime.of(hour, minute);
    }
    int second = readDigits(2);
    return LocalTime.of(hour, minute, second, skipChar('.') || skipChar(',') ? readNanos() : 0);
  }

  private int readNanos() {
    int nanos = 0;
    int weight = NANOS_PER_SECOND;
    do {
      weight /= 10;
      nanos += weight * readDigits(1);
    } while (isAtDigit());
    return nanos;
  }

  private ZoneOffset readOffset() {
    boolean isNegative = skipChar('-');
    if (!isNegative && !skipChar('+')) {
      skipChar('Z');
      return ZoneOffset.UTC;
    }
    int sign = isNegative ? -1 : 1;
    return ZoneOffset.ofHoursMinutesSeconds(
        sign * readDigits(2), sign * readOptionalPair(), sign * readOptionalPair());
  }

  private int readOptionalPair() {
    return skipChar(':') || isAtDigit() ? readDigits(2) : 0;
  }

  private int readPairAfter(char separator) {
    if (!skipChar(separator)) {
      throw createSyntaxException();
    }
    return readDigits(2);
  }

  private int readDigits(int digitCount) {
    int value = 0;
    for (int i = 0; i < digitCount; i++) {
      if (!isAtDigit()) {
        throw createSyntaxException();
      }
      value = value * 10 + text.charAt(index++) - '0';
    }
    return value;
  }

  private boolean isAtDigit() {
    return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
  }

  /** Consumes {@code expected} in either letter case, if it is next. */
  private boolean skipChar(char expected) {
    boolean isNext = index < text.length() && Character.toUpperCase(text.charAt(index)) == expected;
    if (isNext) {
      index++;
    }
    return isNext;
  }

  private static InvalidValueException createSyntaxException() {
    return new InvalidValueException("value is not an ISO-8601 or PostgreSQL timestamp");
  }

  private static InvalidValueException createRangeException() {
    return new InvalidValueException("epoch number is outside the range of a timestamp");
  }
}
