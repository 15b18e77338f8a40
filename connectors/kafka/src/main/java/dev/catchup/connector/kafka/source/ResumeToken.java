package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.Head;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The state of a partition's reader at a synchronization.
 *
 * @param leaderEpoch the epoch of the batch before {@code nextOffset}, or {@link Head#NO_EPOCH}
 * @param timeMillis the wall-clock time at which the reader was at the head
 */
record ResumeToken(long nextOffset, int leaderEpoch, long timeMillis) {
  private static final Pattern FORMAT = Pattern.compile("v1:(\\d{1,18}):(-1|\\d{1,9}):(\\d{1,18})");

  static Optional<ResumeToken> parseToken(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new ResumeToken(
            Long.parseLong(matcher.group(1)),
            Integer.parseInt(matcher.group(2)),
            Long.parseLong(matcher.group(3))));
  }

  String formatToken() {
    return "v1:" + nextOffset + ":" + leaderEpoch + ":" + timeMillis;
  }
}
