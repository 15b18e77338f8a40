package dev.catchup.projection;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;

/**
 * Parses ISO-8601 and PostgreSQL's text form, {@code 2027-01-07[T ]09:14[:03[.12]][Z|+01[:30]]}, in
 * one pass. It runs for each document, where {@code DateTimeFormatter} would allocate a field map.
 */
final class TimestampParser {
  private static final int NANOS_PER_SECOND = 1_000_000_000;
  private static final int MAX_EPOCH_SCALE = 30;

  private final CharSequence text;
  private int index;

  private TimestampParser(CharSequence text) {
    this.text = text;
  }

  /** Tells a date from an epoch number in text form. */
  static boolean startsWithDate(CharSequence text) {
    return text.length() >= 10 && text.charAt(4) == '-' && text.charAt(7) == '-';
  }

  /** Parses a timestamp. A missing offset is UTC, and a missing time is midnight. */
  static Instant parseText(CharSequence text) {
    try {
      return new TimestampParser(text).readTimestamp();
    } catch (DateTimeException e) {
      throw createSyntaxException();
    }
  }

  static Instant convertEpoch(long count, TimestampUnit unit) {
    long unitsPerSecond = NANOS_PER_SECOND / unit.getNanos();
    try {
      return Instant.ofEpochSecond(
          Math.floorDiv(count, unitsPerSecond),
          Math.floorMod(count, unitsPerSecond) * unit.getNanos());
    } catch (DateTimeException e) {
      throw createRangeException();
    }
  }

  static Instant convertEpoch(BigDecimal count, TimestampUnit unit) {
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
    LocalDate date = LocalDate.of(readDigits(4), readPairAfter('-'), readPairAfter('-'));
    LocalTime time = skipChar('T') || skipChar(' ') ? readTime() : LocalTime.MIDNIGHT;
    ZoneOffset offset = readOffset();
    if (index != text.length()) {
      throw createSyntaxException();
    }
    return date.atTime(time).toInstant(offset);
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
