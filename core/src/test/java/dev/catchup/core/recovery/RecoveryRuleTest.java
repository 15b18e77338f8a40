package dev.catchup.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryRuleTest {
  private static final Membership THREE = Membership.of(Set.of("a", "b", "c"));
  private static final Membership FIVE = Membership.of(Set.of("a", "b", "c", "d", "e"));

  @Test
  void takesTheHighestTermAndPositionOnceEveryMonitorResponds() {
    RecoveryRule rule =
        new RecoveryRule(
            List.of(
                createStatus("a", 9, false, THREE),
                createStatus("b", 2, false, THREE),
                new ReplicaStatus("c", 7, LogPosition.EMPTY, false, false, THREE)),
            List.of(),
            1);

    assertThat(rule.decideFloor(false)).isEqualTo(new RecoveryFloor(7, new LogPosition(1, 9)));
    assertThat(rule.isLossSuspected()).isTrue();
  }

  @Test
  void suspectsALossUnlessWitnessesOrRecoveredMonitorsExcludeIt() {
    ReplicaStatus a = createStatus("a", 5, false, THREE);
    ReplicaStatus b = createStatus("b", 5, false, THREE);
    ReplicaStatus c = createStatus("c", 5, true, THREE);
    WitnessRecord current = new WitnessRecord(new LogPosition(1, 5), 0);

    assertThat(isLossSuspected(List.of(a, b, c), current, current)).isFalse();
    assertThat(isLossSuspected(List.of(a, createStatus("b", 5, true, THREE), c))).isFalse();
    assertThat(isLossSuspected(List.of(a, b, c))).isTrue();
    assertThat(isLossSuspected(List.of(a, b, c), current, WitnessRecord.NONE)).isTrue();
  }

  @Test
  void suspectsALossIfTheNewestLogOutranksTheWitnessedEntryByItsTermAlone() {
    ReplicaStatus elected = new ReplicaStatus("a", 2, new LogPosition(2, 3), false, false, THREE);
    WitnessRecord record = new WitnessRecord(new LogPosition(1, 5), 0);

    assertThat(isLossSuspected(List.of(elected), record, record)).isTrue();
  }

  @Test
  void needsThreeRecoveredPeersOfFive() {
    ReplicaStatus a = createStatus("a", 1, false, FIVE);
    ReplicaStatus b = createStatus("b", 5, true, FIVE);
    ReplicaStatus c = createStatus("c", 5, true, FIVE);

    assertThat(decideFloor(List.of(a, b, c, createStatus("d", 5, true, FIVE))))
        .isInstanceOf(RecoveryFloor.class);
    assertThat(decideFloor(List.of(a, b, c, createStatus("d", 5, false, FIVE))))
        .isInstanceOf(RecoveryRule.Undecided.class);
  }

  @Test
  void acceptsAMajorityOnlyIfAMajorityOfWitnessesKnowsNoLaterEntry() {
    List<ReplicaStatus> replicas =
        List.of(createStatus("b", 2, false, THREE), createStatus("c", 5, true, THREE));
    WitnessRecord current = new WitnessRecord(new LogPosition(1, 5), 0);
    WitnessRecord later = new WitnessRecord(new LogPosition(1, 6), 1);

    assertThat(decideFloor(replicas, current, current))
        .isEqualTo(new RecoveryFloor(1 + RecoveryRule.TERM_MARGIN, new LogPosition(1, 5)));
    assertThat(decideFloor(replicas, current, later)).isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(decideFloor(replicas, current, WitnessRecord.NONE))
        .isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(decideFloor(replicas.subList(1, 2), current, current))
        .isInstanceOf(RecoveryRule.Undecided.class);
  }

  @Test
  void usesTheMembershipOfTheNewestLog() {
    ReplicaStatus old = createStatus("a", 1, false, Membership.of(Set.of("a")));

    assertThat(decideFloor(List.of(old, createStatus("b", 5, true, THREE))))
        .isInstanceOfSatisfying(
            RecoveryRule.Undecided.class,
            undecided -> assertThat(undecided.detail()).contains("a response from c,"));
  }

  @Test
  void continuesAboveTheWitnessedTermAfterALoss() {
    RecoveryRule rule =
        new RecoveryRule(
            List.of(createStatus("a", 1, false, Membership.of(Set.of("a")))),
            List.of(new WitnessRecord(new LogPosition(4, 30), 12)),
            1);

    assertThat(rule.decideFloor(false)).isEqualTo(new RecoveryFloor(4, new LogPosition(1, 1)));
    assertThat(rule.isLossSuspected()).isTrue();
    assertThat(rule.getLastFindingId()).isEqualTo(12);
  }

  @Test
  void recognizesALogWhoseTermNoRecoveredMonitorKnows() {
    ReplicaStatus old = new ReplicaStatus("a", 9, new LogPosition(9, 3), false, false, THREE);
    ReplicaStatus longer = createStatus("a", 6, false, THREE);
    ReplicaStatus b = createStatus("b", 5, true, THREE);
    ReplicaStatus c = createStatus("c", 5, true, THREE);

    assertThat(new RecoveryRule(List.of(old, b, c), List.of(), 0).isObsoleteLog(old)).isTrue();
    assertThat(new RecoveryRule(List.of(old, b), List.of(), 0).isObsoleteLog(old)).isFalse();
    assertThat(new RecoveryRule(List.of(longer, b, c), List.of(), 0).isObsoleteLog(longer))
        .isFalse();
  }

  @Test
  void suspectsALossIfAStartingLogOutranksTheLeader() {
    ReplicaStatus old = new ReplicaStatus("a", 9, new LogPosition(9, 3), false, false, THREE);
    ReplicaStatus leader = new ReplicaStatus("b", 1, new LogPosition(1, 5), true, true, THREE);
    WitnessRecord record = new WitnessRecord(leader.lastPosition(), 0);

    assertThat(isLossSuspected(List.of(old, leader), record, record)).isTrue();
  }

  @Test
  void trustsNoWitnessWhoMissedAnEntryThatWasAnnouncedToTheMonitors() {
    LogPosition last = new LogPosition(1, 5);
    ReplicaStatus lagging =
        new ReplicaStatus(
            "c", 1, last, false, false, THREE, new LogMetadata(7, new LogPosition(1, 6)));
    List<ReplicaStatus> replicas = List.of(createStatus("b", 2, false, THREE), lagging);
    WitnessRecord outdated = new WitnessRecord(last, 0);

    assertThat(decideFloor(replicas, outdated, outdated))
        .isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(isLossSuspected(replicas, outdated, outdated)).isTrue();
  }

  @Test
  void replacesTheOutrankingLogsOfAMajorityWhileOneMonitorRuns() {
    ReplicaStatus old = createLog("a", 7, 9, false);
    RecoveryRule rule =
        new RecoveryRule(
            List.of(old, createLog("b", 7, 9, false), createLog("c", 8, 1, true)), List.of(), 0);

    assertThat(rule.isObsoleteLog(old)).isTrue();
    assertThat(rule.decideFloor(true)).isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(
            new RecoveryRule(List.of(old, createLog("c", 7, 1, true)), List.of(), 0)
                .isObsoleteLog(old))
        .isFalse();
  }

  @Test
  void emptyLogWaitsForTheWitnessedMembersButARestoredOneDoesNot() {
    Membership own = Membership.of(Set.of("b"));
    WitnessRecord record = new WitnessRecord(new LogPosition(1, 5), 0, Map.of("a", "host:1"));

    assertThat(
            decideFloor(
                List.of(new ReplicaStatus("b", 0, LogPosition.EMPTY, false, false, own)),
                record,
                WitnessRecord.NONE))
        .isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(
            decideFloor(
                List.of(new ReplicaStatus("b", 0, new LogPosition(0, 1), false, false, own)),
                record))
        .isInstanceOf(RecoveryFloor.class);
  }

  @Test
  void startsANewClusterOnlyOnceAMajorityOfTheWitnessesKnowsNoOther() {
    List<ReplicaStatus> replicas =
        List.of(
            new ReplicaStatus("b", 0, LogPosition.EMPTY, false, false, Membership.of(Set.of("b"))));
    WitnessRecord none = WitnessRecord.NONE;
    WitnessRecord stored = new WitnessRecord(new LogPosition(1, 5), 0, Map.of("a", "host:1"), true);

    assertThat(decideFloor(replicas)).isEqualTo(new RecoveryRule.AwaitingWitnesses(2));
    assertThat(decideFloor(replicas, none)).isEqualTo(new RecoveryRule.AwaitingWitnesses(1));
    assertThat(decideFloor(replicas, none, stored)).isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(decideFloor(replicas, stored, none)).isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(decideFloor(replicas, none, none)).isInstanceOf(RecoveryFloor.class);
    assertThat(new RecoveryRule(replicas, List.of(none, none), 3).classifyLoss())
        .isEqualTo(FindingLoss.NO_TRACE);
  }

  @Test
  void takesARecordFromADiskAsProofOfALossButNotOfItsAbsence() {
    List<ReplicaStatus> replicas =
        List.of(createStatus("b", 5, false, THREE), createStatus("c", 5, false, THREE));
    WitnessRecord equal = new WitnessRecord(new LogPosition(1, 5), 1).markFromDisk();
    WitnessRecord later = new WitnessRecord(new LogPosition(1, 6), 2).markFromDisk();

    assertThat(decideFloor(replicas, equal, equal)).isInstanceOf(RecoveryRule.Undecided.class);
    assertThat(new RecoveryRule(replicas, List.of(equal, equal), 3).classifyLoss())
        .isEqualTo(FindingLoss.POSSIBLE);
    assertThat(new RecoveryRule(replicas, List.of(equal, later), 3).classifyLoss())
        .isEqualTo(FindingLoss.WITNESSED);
    assertThat(later.merge(new WitnessRecord(new LogPosition(1, 3), 1)))
        .isEqualTo(new WitnessRecord(new LogPosition(1, 3), 2));
  }

  @Test
  void floorRefusesWhatTheLostDiskWouldHaveRefused() {
    RecoveryFloor floor = new RecoveryFloor(3, new LogPosition(2, 8));

    assertThat(floor.acceptsCandidate(4, new LogPosition(2, 8))).isTrue();
    assertThat(floor.acceptsCandidate(4, new LogPosition(2, 7))).isFalse();
    assertThat(floor.acceptsCandidate(3, new LogPosition(2, 8))).isFalse();
    assertThat(floor.acceptsLeader(3)).isTrue();
    assertThat(floor.acceptsLeader(2)).isFalse();
  }

  private static RecoveryRule.Decision decideFloor(
      List<ReplicaStatus> replicas, WitnessRecord... records) {
    return new RecoveryRule(replicas, List.of(records), 3).decideFloor(true);
  }

  private static boolean isLossSuspected(List<ReplicaStatus> replicas, WitnessRecord... records) {
    return new RecoveryRule(replicas, List.of(records), 3).isLossSuspected();
  }

  private static ReplicaStatus createStatus(
      String name, long lastIndex, boolean isRecovered, Membership membership) {
    return new ReplicaStatus(
        name, 1, new LogPosition(1, lastIndex), isRecovered, false, membership);
  }

  private static ReplicaStatus createLog(String name, long logId, long term, boolean isRecovered) {
    return new ReplicaStatus(
        name,
        term,
        new LogPosition(term, 5),
        isRecovered,
        false,
        THREE,
        new LogMetadata(logId, LogPosition.EMPTY));
  }
}
