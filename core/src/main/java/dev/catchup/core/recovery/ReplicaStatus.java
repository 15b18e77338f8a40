package dev.catchup.core.recovery;

/**
 * The state of one monitor's Raft replica.
 *
 * @param lastPosition the last entry of its log, committed or not
 * @param isRecovered whether its log has reached its {@link RecoveryFloor} since it started
 * @param membership according to its log; according to its configuration if the log is empty
 */
public record ReplicaStatus(
    String name,
    long term,
    LogPosition lastPosition,
    boolean isRecovered,
    boolean isLeader,
    Membership membership,
    LogMetadata metadata) {
  public ReplicaStatus(
      String name,
      long term,
      LogPosition lastPosition,
      boolean isRecovered,
      boolean isLeader,
      Membership membership) {
    this(name, term, lastPosition, isRecovered, isLeader, membership, LogMetadata.NONE);
  }
}
