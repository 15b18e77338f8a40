package dev.catchup.core.recovery;

/**
 * An upper bound on what a monitor may have acknowledged or voted for before it started.
 *
 * <p>Without a floor, a monitor neither votes nor acknowledges. With one, it does both as if its
 * disk held {@code term} and {@code position}. It becomes a candidate and takes part in reads only
 * once its own log has reached {@code position}.
 */
public record RecoveryFloor(long term, LogPosition position) implements RecoveryRule.Decision {
  public boolean acceptsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }

  /** The monitor may have voted for another candidate in {@code term} itself. */
  public boolean acceptsCandidate(long electionTerm, LogPosition candidatePosition) {
    return electionTerm > term && isReachedBy(candidatePosition);
  }

  public boolean isReachedBy(LogPosition lastPosition) {
    return !lastPosition.isBefore(position);
  }

  /**
   * Raises the term to the wall clock. A lost log may have used any later term, and if one of its
   * disks returns, Raft takes entries with an equal term and index to be the same.
   */
  public RecoveryFloor skipLostTerms(long wallMillis) {
    return new RecoveryFloor(Math.max(term, wallMillis), position);
  }

  /**
   * Keeps the lower position, since both floors are valid. The only monitor that held the higher
   * one may have lost it.
   */
  public RecoveryFloor lowerTo(RecoveryFloor later) {
    return later.position.isBefore(position)
        ? new RecoveryFloor(Math.max(term, later.term), later.position)
        : this;
  }
}
