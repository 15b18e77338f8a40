package dev.catchup.core.recovery;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when a starting monitor knows its {@link RecoveryFloor}. A disk cannot show that it is
 * old, so the rule applies to every start. See journal/monitor-recovery.md.
 */
public final class RecoveryRule {
  /**
   * An absent monitor may lead a term that no witness has recorded. Skipping this many terms keeps
   * its entries from outranking those that are committed without it.
   */
  static final long TERM_MARGIN = 1_000;

  /** The result of {@link #decideFloor}. */
  public sealed interface Decision permits RecoveryFloor, Undecided, AwaitingWitnesses {}

  /** Empty logs start a cluster only once {@code witnessCount} further witnesses have responded. */
  public record AwaitingWitnesses(int witnessCount) implements Decision {}

  /** The responses do not bound what the monitor acknowledged; {@code detail} says what lacks. */
  public record Undecided(String detail) implements Decision {}

  private final List<ReplicaStatus> replicas;
  private final ReplicaStatus newestReplica;
  private final WitnessRecord witnessed;
  private final boolean hasWitnessMajority;
  private final int missingResponseCount;

  /**
   * Evaluates one round of responses, all of which were requested after the monitor started.
   *
   * @param replicas the responding monitors, including the starting one
   * @param witnessRecords the responding witnesses, requested before {@code replicas}
   * @param witnessCount the number of witnesses, responding or not
   */
  public RecoveryRule(
      Collection<ReplicaStatus> replicas,
      Collection<WitnessRecord> witnessRecords,
      int witnessCount) {
    this.replicas = List.copyOf(replicas);
    newestReplica = Collections.max(replicas, Comparator.comparing(ReplicaStatus::lastPosition));
    witnessed = witnessRecords.stream().reduce(WitnessRecord.NONE, WitnessRecord::merge);
    hasWitnessMajority = WitnessRecord.isHeldByMajority(witnessRecords, witnessCount);
    missingResponseCount = witnessCount == 0 ? 0 : witnessCount / 2 + 1 - witnessRecords.size();
  }

  /**
   * Returns the floor if every monitor responded, if recovered monitors intersect every majority,
   * or if a majority responded and the witnesses know of no later entry. Empty logs also need the
   * response of a majority of the witnesses, since only those know of former monitors.
   *
   * @param mayUseWitnesses false to wait for the monitors, which needs fewer assumptions
   */
  public Decision decideFloor(boolean mayUseWitnesses) {
    return decideFloor(mayUseWitnesses, Set.of());
  }

  /**
   * As {@link #decideFloor(boolean)}, where the members may have changed.
   *
   * @param otherNames monitors that may be members although no responding log says so
   */
  public Decision decideFloor(boolean mayUseWitnesses, Set<String> otherNames) {
    Set<String> foreignNames = selectNames(this::hasForeignLog);
    if (!foreignNames.isEmpty()) {
      return new Undecided(
          "this monitor waits until "
              + String.join(", ", foreignNames)
              + " has replaced a log that predates the cluster's");
    }
    if (areAllLogsEmpty() && missingResponseCount > 0) {
      return new AwaitingWitnesses(missingResponseCount);
    }
    Set<String> awaitedNames = listPossibleMembers(otherNames);
    Membership membership = getMembership();
    Set<String> responders = selectNames(_ -> true);
    long term =
        replicas.stream()
            .mapToLong(ReplicaStatus::term)
            .reduce(witnessed.position().term(), Math::max);
    if (responders.containsAll(awaitedNames) || areRecoveredReplicasSufficient()) {
      return new RecoveryFloor(term, newestReplica.lastPosition());
    }
    if (mayUseWitnesses
        && membership.isQuorum(responders)
        && hasWitnessMajority
        && !isBehindWitnesses()
        && !isBehindAnnouncement()) {
      return new RecoveryFloor(term + TERM_MARGIN, newestReplica.lastPosition());
    }
    awaitedNames.removeAll(responders);
    return new Undecided(describeAbsence(awaitedNames));
  }

  /**
   * Returns true unless the responses prove that the newest log has every committed entry. A silent
   * or restarted witness proves nothing. Meaningful once there is a floor.
   */
  public boolean isLossSuspected() {
    long witnessedTerm = witnessed.position().term();
    // A live leader is ahead of its own log at the witnesses while it appends.
    boolean hasCurrentLeader =
        replicas.stream()
            .anyMatch(
                replica ->
                    replica.isLeader()
                        && replica.term()
                            >= Math.max(witnessedTerm, newestReplica.lastPosition().term()));
    // A leader that was elected after a loss outranks the witnessed entry without holding it.
    boolean holdsWitnessedEntry =
        hasWitnessMajority
            && !isBehindWitnesses()
            && !isBehindAnnouncement()
            && newestReplica.lastPosition().term() == witnessedTerm;
    return !hasCurrentLeader && !holdsWitnessedEntry && !areRecoveredReplicasSufficient();
  }

  /** Meaningful once there is a floor. */
  public FindingLoss classifyLoss() {
    if (areAllLogsEmpty() && witnessed.equals(WitnessRecord.NONE)) {
      return FindingLoss.NO_TRACE;
    }
    return isLossSuspected() && isBehindWitnesses() && witnessed.lastFindingId() > 0
        ? FindingLoss.WITNESSED
        : FindingLoss.POSSIBLE;
  }

  public boolean areAllLogsEmpty() {
    return newestReplica.lastPosition().equals(LogPosition.EMPTY);
  }

  public Membership getMembership() {
    return newestReplica.membership();
  }

  public long getLastFindingId() {
    return witnessed.lastFindingId();
  }

  /**
   * Returns whether the log of {@code starting} predates a loss of all disks, and outranks the
   * present log only because a clock was set back. Every term of the present log is known to a
   * majority.
   */
  public boolean isObsoleteLog(ReplicaStatus starting) {
    if (hasForeignLog(starting)) {
      return true;
    }
    List<ReplicaStatus> recovered =
        replicas.stream()
            .filter(replica -> replica.isRecovered() && replica.lastPosition().term() > 0)
            .toList();
    Set<String> names = recovered.stream().map(ReplicaStatus::name).collect(Collectors.toSet());
    return starting.membership().intersectsEveryQuorum(names)
        && recovered.stream().allMatch(replica -> replica.term() < starting.lastPosition().term());
  }

  /**
   * Returns whether the floor may be of another log, which then replaces that of {@code starting}.
   */
  public boolean isOutrankedByOtherLog(ReplicaStatus starting) {
    return starting.lastPosition().term() > 0
        && starting.metadata().logId() != newestReplica.metadata().logId();
  }

  /**
   * A new log starts only once every member has lost its own, so a member that is still running has
   * the present one, whatever the terms.
   */
  private boolean hasForeignLog(ReplicaStatus starting) {
    Set<Long> presentIds =
        replicas.stream()
            .filter(
                replica ->
                    replica.isRecovered()
                        && replica.membership().listNames().contains(starting.name())
                        && starting.membership().listNames().contains(replica.name()))
            .map(replica -> replica.metadata().logId())
            .filter(logId -> logId != LogMetadata.NO_ID)
            .collect(Collectors.toSet());
    long startingId = starting.metadata().logId();
    return !starting.isRecovered()
        && startingId != LogMetadata.NO_ID
        && !presentIds.isEmpty()
        && !presentIds.contains(startingId);
  }

  private boolean isBehindAnnouncement() {
    return replicas.stream()
        .anyMatch(
            replica ->
                newestReplica.lastPosition().isBefore(replica.metadata().announcedPosition()));
  }

  /** Only witnesses can show that the newest responding log has the present members. */
  private Set<String> listPossibleMembers(Set<String> otherNames) {
    Set<String> names = getMembership().listNames();
    if (!hasWitnessMajority || isBehindWitnesses()) {
      names.addAll(otherNames);
    }
    // By restoring a backup, an operator states that the former monitors are gone.
    if (isBehindWitnesses() && !newestReplica.lastPosition().isRestoredBackup()) {
      names.addAll(witnessed.memberAddresses().keySet());
    }
    return names;
  }

  private boolean areRecoveredReplicasSufficient() {
    return getMembership().intersectsEveryQuorum(selectNames(ReplicaStatus::isRecovered));
  }

  private boolean isBehindWitnesses() {
    return newestReplica.lastPosition().isBefore(witnessed.position());
  }

  private Set<String> selectNames(Predicate<ReplicaStatus> filter) {
    return replicas.stream().filter(filter).map(ReplicaStatus::name).collect(Collectors.toSet());
  }

  private String describeAbsence(Set<String> absentNames) {
    String detail =
        "this monitor has started and waits for a response from "
            + String.join(", ", absentNames)
            + ", which may hold entries that the other monitors lack";
    if (isBehindWitnesses()) {
      return ("%s: agents witnessed %s, but the newest log ends at %s. If a monitor's disk is lost for good,"
              + " start one with its name and an empty data directory. Never empty a directory that has a log or a restored backup")
          .formatted(detail, witnessed.position(), newestReplica.lastPosition());
    }
    return hasWitnessMajority ? detail : detail + "; too few agents can witness the log's position";
  }
}
