package dev.catchup.agent.source;

import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.gap.WatermarkHistory;
import dev.catchup.core.source.RequiredPositions;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The audit sessions of one shard, and the history that their copies need. Confined to its loop.
 */
public final class ShardRounds {
  private final ShardState shard;

  /** One for each view of the shard, so a search costs less than a hash table's cache misses. */
  private final List<RoundSession> sessions = new ArrayList<>(4);

  private final Map<String, WatermarkHistory> refusedWatermarksByView = new HashMap<>(0);
  private RequiredPositions requiredPositions = new RequiredPositions();
  private boolean isTimerSet;
  private OptionalLong lastCallNanos = OptionalLong.empty();

  /** False only if no session waits for a head, so that a head need not visit them. */
  private boolean mayHaveWaitingRound;

  /** False only if no session awaits the {@link CompactionLookup} or the {@link ReplayLookup}. */
  private boolean mayHavePendingLookups;

  /** Whether no session has begun an evaluation since the last change. */
  private boolean isChangeRecorded;

  ShardRounds(ShardState shard) {
    this.shard = shard;
  }

  void acceptCall(RoundCall call) {
    lastCallNanos = OptionalLong.of(call.getArrivalNanos());
    RoundSession session = findSession(call.getKey()).orElse(null);
    if (session == null) {
      session = new RoundSession(shard, call.getKey());
      sessions.add(session);
    }
    session.acceptCall(call);
  }

  /** States that no earlier evaluation may be renewed without another round. */
  void recordChange() {
    if (!isChangeRecorded) {
      isChangeRecorded = true;
      sessions.forEach(RoundSession::recordChange);
    }
  }

  void recordEvaluationStart() {
    isChangeRecorded = false;
  }

  void retryWaitingRounds() {
    if (mayHaveWaitingRound) {
      mayHaveWaitingRound = false;
      sessions.forEach(RoundSession::retryRound);
    }
  }

  /**
   * States that a round waits for a head. One timer serves all waiting rounds, and an idle shard
   * has none.
   *
   * @param timerDelay until the round needs {@link RoundSession#checkTimeout}
   */
  void recordWaitingRound(Duration timerDelay) {
    mayHaveWaitingRound = true;
    if (!isTimerSet) {
      isTimerSet = true;
      shard.getHandle().schedule(timerDelay, _ -> checkTimeouts());
    }
  }

  boolean mayHaveWaitingRound() {
    return mayHaveWaitingRound;
  }

  void recordPendingLookups() {
    mayHavePendingLookups = true;
  }

  boolean hasPendingLookups() {
    mayHavePendingLookups =
        mayHavePendingLookups
            && streamSessions().anyMatch(session -> session.getLogChecks().hasPendingPositions());
    return mayHavePendingLookups;
  }

  /** Returns whether a copy agent relies on this agent's heads, in a round or for a renewal. */
  boolean isServing() {
    for (RoundSession session : sessions) {
      if (session.hasOpenCall()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a copy agent has relied on this agent at any time since {@code nanos}. */
  boolean hasServedSince(long nanos) {
    return isServing() || lastCallNanos.stream().anyMatch(last -> last - nanos >= 0);
  }

  Optional<RoundSession> findSession(SessionKey key) {
    for (RoundSession session : sessions) {
      if (session.getKey().equals(key)) {
        return Optional.of(session);
      }
    }
    return Optional.empty();
  }

  /** Returns the highest stored watermark among the sessions of {@code view}, or NONE. */
  long findStoredWatermark(String view) {
    return sessions.stream()
        .filter(session -> session.getKey().view().equals(view))
        .flatMap(session -> session.findAudit().stream())
        .mapToLong(AuditSession::getStoredWatermark)
        .reduce(Positions.NONE, Math::max);
  }

  /** Some of the sessions may be between two steps of an evaluation. */
  public Stream<AuditSession> streamSessions() {
    return sessions.stream().flatMap(session -> session.findAudit().stream());
  }

  void discardSessions(Predicate<ViewPolicy> isOutdated) {
    for (RoundSession session : sessions) {
      if (session.findAudit().map(AuditSession::getPolicy).filter(isOutdated).isPresent()) {
        session.restartSession();
      }
    }
  }

  void expireSessions() {
    sessions.removeIf(RoundSession::tryExpire);
  }

  RequiredPositions getRequiredPositions() {
    return requiredPositions;
  }

  void clearRequiredPositions() {
    requiredPositions = new RequiredPositions();
    refusedWatermarksByView.clear();
  }

  /**
   * Takes the stored watermark of a round that a full disk has refused. The history that the copy
   * no longer needs may be what fills that disk.
   */
  void recordRefusedWatermark(String view, long watermark, Duration gapTimeout) {
    Synchronization head = shard.getReadStatus().head();
    if (head == null || watermark == Positions.NONE) {
      return;
    }
    long nowNanos = shard.readNanos();
    WatermarkHistory watermarks =
        refusedWatermarksByView.computeIfAbsent(view, _ -> new WatermarkHistory());
    // As in a session, a slow worker may write below the watermark for longer than gapTimeout.
    watermarks.recordWatermark(
        Math.min(watermark, head.head()), nowNanos, gapTimeout.plus(gapTimeout.dividedBy(2)));
    if (watermarks.getSettledPosition() != Positions.NONE) {
      sessions.stream()
          .filter(
              session -> session.getKey().view().equals(view) && session.findAudit().isPresent())
          .forEach(RoundSession::restartSession);
      requiredPositions.addReport(
          view, new RequiredPositions.Report(watermarks.getSettledPosition(), nowNanos));
    }
  }

  /** Returns the position above which a copy needs the history, on this agent or on a peer. */
  long getRequiredPosition() {
    return streamSessions()
        .mapToLong(AuditSession::getRequiredPosition)
        .reduce(requiredPositions.getLowestPosition(), Math::min);
  }

  /** A later round's first check is never due before that of an earlier one. */
  private void checkTimeouts() {
    Duration delay = null;
    try {
      for (RoundSession session : sessions) {
        Duration own = session.checkTimeout();
        delay = own != null && (delay == null || own.compareTo(delay) < 0) ? own : delay;
      }
    } finally {
      isTimerSet = false;
    }
    if (delay != null) {
      recordWaitingRound(delay);
    }
  }
}
