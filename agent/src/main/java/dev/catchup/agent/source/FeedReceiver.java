package dev.catchup.agent.source;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShardCodec.ClockReading;
import dev.catchup.protocol.v1.FeedCursor;
import dev.catchup.protocol.v1.FeedEntries;
import dev.catchup.protocol.v1.FeedPage;
import dev.catchup.spi.OpenTransaction;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether one shard follows a peer instead of the source, and adds the peer's entries. A
 * shard that is asked for a round stops following, because a round needs a head that is provably
 * newer than the request, the pending entries, and lookups in the log. Thread-safe.
 */
final class FeedReceiver {
  /** How long a shard reads the source after a round, or after it has stopped following. */
  static final Duration MIN_DELAY = Duration.ofSeconds(10);

  private static final int MAX_DELAY_DOUBLING_COUNT = 5;

  private final FollowedShard shard;
  private boolean isFollowing;
  private long earliestStartNanos;

  /** The number of attempts that have failed since the last page. */
  private int failureCount;

  FeedReceiver(FollowedShard shard, long nowNanos) {
    this.shard = shard;
    earliestStartNanos = nowNanos;
  }

  /** Returns whether the shard's own reader may be suspended. */
  boolean canStart() {
    synchronized (shard) {
      return !isFollowing && shard.readClocks().nanos() - earliestStartNanos >= 0 && isAtHead();
    }
  }

  /** Requires that the shard's reader is suspended, and that its calls have ended. */
  void startFollowing() {
    synchronized (shard) {
      isFollowing = canStart();
    }
  }

  /** Returns false unless the shard follows a peer whose head is at most {@code maxAge} old. */
  boolean isFollowing(Duration maxAge) {
    synchronized (shard) {
      if (isFollowing && (!isAtHead() || shard.getHeadAgeMillis() > maxAge.toMillis())) {
        recordFailure();
      }
      return isFollowing;
    }
  }

  /** After this call, no page changes the shard. */
  void stopFollowing() {
    synchronized (shard) {
      delayStart(MIN_DELAY);
    }
  }

  /** Stops following. The delay grows, as each attempt interrupts the peer's other shards too. */
  void recordFailure() {
    synchronized (shard) {
      delayStart(MIN_DELAY.multipliedBy(1L << Math.min(failureCount++, MAX_DELAY_DOUBLING_COUNT)));
    }
  }

  /** Returns empty unless the shard is following. */
  Optional<FeedCursor> findCursor() {
    synchronized (shard) {
      return isFollowing && isAtHead()
          ? Optional.of(
              shard
                  .getFeedSender()
                  .createCursor(
                      shard.getSynchronization().head(), shard.getState().getProjectionIds()))
          : Optional.empty();
    }
  }

  /**
   * Adds the page that answers {@code cursor}, unless the shard has changed since.
   *
   * @param requestedNanos from before the request, so that the head never becomes younger
   * @throws InvalidProtocolBufferException if the page is corrupt; nothing has been added
   */
  void acceptPage(FeedCursor cursor, FeedPage page, long requestedNanos)
      throws InvalidProtocolBufferException {
    if (FeedSender.hashBytes(page.getEntries()) != page.getChecksum()) {
      throw new InvalidProtocolBufferException("its entries do not match their checksum");
    }
    ClockReading received = shard.readClocks();
    FeedEntries entries = FeedEntries.parseFrom(page.getEntries());
    synchronized (shard) {
      if (findCursor().filter(cursor::equals).isEmpty()) {
        return;
      }
      FeedCodec.decodeEntries(
          entries,
          cursor.getPosition(),
          cursor.getProjectionIdsCount(),
          received.wallMillis(),
          shard::appendEntries);
      shard.getPathUsage().addUsage(entries.getPathUsageMap());
      if (entries.hasOpenTransaction()) {
        shard.markOpenTransaction(
            new OpenTransaction(
                entries.getOpenTransaction(), entries.getHead(), OptionalLong.empty()));
      }
      shard.markSynchronized(
          entries.getHead(),
          requestedNanos - TimeUnit.MILLISECONDS.toNanos(entries.getHeadAgeMillis()),
          entries.getResumeToken(),
          true);
      failureCount = 0;
    }
  }

  /** The checksum does not cover an entry above the head. */
  private boolean isAtHead() {
    if (!shard.getFeedSender().isReadable()) {
      return false;
    }
    ChangeHistory history = shard.getState().getHistory();
    return history.getEndIndex() == history.getFirstIndex()
        || history.getPosition(history.getEndIndex() - 1) <= shard.getSynchronization().head();
  }

  private void delayStart(Duration delay) {
    isFollowing = false;
    long startNanos = shard.readClocks().nanos() + delay.toNanos();
    earliestStartNanos += Math.max(0, startNanos - earliestStartNanos);
  }
}
