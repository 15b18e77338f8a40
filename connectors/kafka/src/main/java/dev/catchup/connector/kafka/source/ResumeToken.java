package dev.catchup.connector.kafka.source;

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
    String columns) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "v4:(\\d{1,18}):(-1|\\d{1,9}):(\\d{1,18})" + ":(-?\\d{1,19})".repeat(4) + ":([01]):(.*)",
          Pattern.DOTALL);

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
    return Optional.of(
        new ResumeToken(
            numbers[0],
            (int) numbers[1],
            numbers[2],
            new EventOrder(numbers[3], numbers[4]),
            new EventOrder(numbers[5], numbers[6]),
            numbers[7] == 1,
            matcher.group(matcher.groupCount())));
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
        .collect(Collectors.joining(":", "v4:", ":" + columns));
  }
}
