package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.ReadQuorum;
import java.time.Duration;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** Determines the commit bound that a leader contributes to a {@link ReadQuorum}. Thread-safe. */
final class CommitTracker {
  /**
   * What the 60 s for a detection leave after the default gap_timeout. If a commit takes longer,
   * reads wait for it, so monitors that cannot record findings say no_quorum.
   */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);

  private final RaftServer.Division division;
  private @Nullable LogPosition pendingPosition;
  private long pendingSinceNanos;

  CommitTracker(RaftServer.Division division) {
    this.division = division;
  }

  /**
   * Returns the last entry, up to {@code lastPosition}, that is committed or of an earlier term.
   * Returns empty unless this monitor leads the term of {@code lastPosition}.
   */
  Optional<LogPosition> findCommitBound(LogPosition lastPosition) {
    if (!division.getInfo().isLeader()) {
      return Optional.empty();
    }
    // The term is read last: if it is unchanged, no other leader has truncated the log meanwhile.
    return skipUncommittedEntries(lastPosition)
        .filter(_ -> division.getInfo().getCurrentTerm() == lastPosition.term())
        .filter(
            bound ->
                bound.equals(lastPosition)
                    || !isOverdue(new LogPosition(lastPosition.term(), bound.index() + 1)));
  }

  /** Returns empty if the log starts after the result. */
  private Optional<LogPosition> skipUncommittedEntries(LogPosition lastPosition) {
    RaftLog log = division.getRaftLog();
    long commitIndex = log.getLastCommittedIndex();
    LogPosition position = lastPosition;
    while (position.index() > commitIndex && position.term() == lastPosition.term()) {
      TermIndex previous = log.getTermIndex(position.index() - 1);
      if (previous == null) {
        return Optional.empty();
      }
      position = RatisReplica.toPosition(previous);
    }
    return Optional.of(position);
  }

  private synchronized boolean isOverdue(LogPosition firstUncommittedPosition) {
    long nowNanos = System.nanoTime();
    if (!firstUncommittedPosition.equals(pendingPosition)) {
      pendingPosition = firstUncommittedPosition;
      pendingSinceNanos = nowNanos;
    }
    return nowNanos - pendingSinceNanos > COMMIT_TIMEOUT.toNanos();
  }
}
