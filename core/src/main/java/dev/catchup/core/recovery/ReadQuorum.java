package dev.catchup.core.recovery;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the position through which a monitor must apply the log before it answers one read. Every
 * response must have been requested after the read began, from a monitor that has recovered.
 *
 * <p>A committed entry is in the log of a majority, so it is at or before the highest last entry of
 * any majority. No later term has committed anything, so the leader of that entry's term knows
 * which entries are still in flight, and the read need not wait for their disk writes. See
 * journal/read-barrier.md.
 */
public final class ReadQuorum {
  private final Membership membership;
  private final Set<String> responderNames = new HashSet<>();
  private LogPosition highestPosition = LogPosition.EMPTY;
  private long leaderTerm = -1;
  private LogPosition leaderCommitBound = LogPosition.EMPTY;
  private @Nullable LogPosition readPosition;

  public ReadQuorum(Membership membership) {
    this.membership = membership;
  }

  /**
   * Records the response of a monitor, which may have responded before.
   *
   * @param lastPosition the last entry of its log, committed or not
   * @param commitBound null unless it leads the term of {@code lastPosition}; then the last entry
   *     of its log that is committed or belongs to an earlier term
   */
  public void recordResponse(
      String name, LogPosition lastPosition, @Nullable LogPosition commitBound) {
    responderNames.add(name);
    if (highestPosition.isBefore(lastPosition)) {
      highestPosition = lastPosition;
    }
    if (commitBound != null && lastPosition.term() > leaderTerm) {
      leaderTerm = lastPosition.term();
      leaderCommitBound = commitBound;
    }
    LogPosition position =
        leaderTerm == highestPosition.term() ? leaderCommitBound : highestPosition;
    // Every majority's position is sufficient, so new entries do not prolong the read.
    if (membership.isQuorum(responderNames)
        && (readPosition == null || position.isBefore(readPosition))) {
      readPosition = position;
    }
  }

  /** Returns empty until a majority has responded. */
  public Optional<LogPosition> findReadPosition() {
    return Optional.ofNullable(readPosition);
  }
}
