package dev.catchup.connector.kafka.source;

import com.google.common.base.Strings;
import dev.catchup.connector.kafka.client.Head;
import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The state of a partition's reader at a synchronization.
 *
 * @param leaderEpoch the epoch of the batch before {@code nextOffset}, or {@link Head#NO_EPOCH}
 * @param isLastTruncationForeign another partition had {@code lastTruncation}
 * @param columns see {@link ColumnTracker#stateColumns}
 * @param timeMillis the wall-clock time at which the reader was at the head
 */
record ResumeToken(
    long nextOffset,
    int leaderEpoch,
    long timeMillis,
    EventOrder lastTruncation,
    EventOrder lastEvent,
    boolean isLastTruncationForeign,
    RecordChecksum lastRecord,
    String columns) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "v4:(\\d{1,18}):(-1|\\d{1,9}):(\\d{1,18})" + ":(-?\\d{1,19})".repeat(4) + ":([01]):(.*)",
          Pattern.DOTALL);

  /**
   * The bits of {@code lastRecord} follow the columns as spaces and tabs. Release 73584b5f ignores
   * those, and would discard a shard's history for any other token from an upgraded peer.
   */
  private static final Pattern LAST_RECORD = Pattern.compile("([ \t]{64})([ \t]{64})");

  private static final int LAST_RECORD_LENGTH = 2 * Long.SIZE;

  /**
   * Accepts version 1 only if {@code acceptsVersion1}; it predates the decoding of logical types.
   */
  static Optional<ResumeToken> parseToken(String text, boolean acceptsVersion1) {
    Matcher matcher =
        FORMAT.matcher(
            acceptsVersion1 && text.startsWith("v1:")
                ? "v4" + text.substring(2) + ":-1".repeat(4) + ":0:[]"
                : text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    long[] numbers =
        IntStream.range(1, matcher.groupCount())
            .mapToLong(group -> new BigInteger(matcher.group(group)).longValue())
            .toArray();
    String tail = matcher.group(matcher.groupCount());
    int columnsLength = Math.max(0, tail.length() - LAST_RECORD_LENGTH);
    Matcher bits = LAST_RECORD.matcher(tail.substring(columnsLength));
    boolean hasLastRecord = bits.matches();
    return Optional.of(
        new ResumeToken(
            numbers[0],
            (int) numbers[1],
            numbers[2],
            new EventOrder(numbers[3], numbers[4]),
            new EventOrder(numbers[5], numbers[6]),
            numbers[7] == 1,
            hasLastRecord
                ? new RecordChecksum(parseBits(bits.group(1)), parseBits(bits.group(2)))
                : RecordChecksum.NONE,
            hasLastRecord ? tail.substring(0, columnsLength) : tail));
  }

  String formatToken() {
    return LongStream.of(
                nextOffset,
                leaderEpoch,
                timeMillis,
                lastTruncation.sourceLsn(),
                lastTruncation.timeMillis(),
                lastEvent.sourceLsn(),
                lastEvent.timeMillis(),
                isLastTruncationForeign ? 1 : 0)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(":", "v4:", ":" + columns))
        + formatBits(lastRecord.offset())
        + formatBits(lastRecord.checksum());
  }

  private static String formatBits(long value) {
    return Strings.padStart(Long.toBinaryString(value), Long.SIZE, '0')
        .replace('0', ' ')
        .replace('1', '\t');
  }

  private static long parseBits(String text) {
    return Long.parseUnsignedLong(text.replace(' ', '0').replace('\t', '1'), 2);
  }
}
