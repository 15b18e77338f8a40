package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.catchup.core.command.Snapshot;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.verdict.Status;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The notes and the first-seen time of a finding follow its keys. */
class NoteDurabilityTest {
  private static final Set<Integer> KEYS = createKeys(0, 20);
  private static final int SETTLED_ROUND_COUNT = 8;

  enum Event {
    LOST_MONITOR_DISK,
    OLD_MONITOR_DISK,
    LOST_COPY_AGENT_DISK,
    OLD_COPY_AGENT_DISK,
    LOST_SOURCE_AGENT_DISK,
    MOVE,
    NEW_SEED,
    NEW_PROJECTION,
    RENAME,
    RENAME_WITH_NEW_HISTORY
  }

  private final TableCluster cluster = new TableCluster();

  @BeforeEach
  void createTables() {
    cluster.createTable("orders", KEYS, Set.of());
    cluster.createTable("users", KEYS, Set.of());
    cluster.runRounds(3);
  }

  /**
   * Every sequence of three events, with random pauses between them. The old disks have a finding
   * of the same key that was repaired since. The bugs record-r7-9, record-r7-10, K54 and L22.
   */
  @ParameterizedTest
  @EnumSource
  void keepsEachNoteUnlessEveryDiskThatHeldItIsLost(Event first) {
    Random random = new Random(first.name().hashCode());
    for (Event second : Event.values()) {
      for (Event third : Event.values()) {
        checkEvents(List.of(first, second, third), List.of(0, 0, 0));
        checkEvents(
            List.of(first, second, third),
            random.ints(3, 0, 3).map(draw -> draw * draw * 2).boxed().toList());
      }
    }
  }

  /** The bug K54: the old log has issued the same ID to another finding. */
  @Test
  void mergesTheFindingsOfAnOldLogThatReplacesANewOne() {
    openFinding(cluster, "orders", "old", 3);
    Snapshot oldLog = cluster.monitor.createSnapshot();
    cluster.restartMonitor(null);
    cluster.restartAgent(new TableCluster.AgentDisk(cluster.saveAgentDisk().agent(), List.of()));
    cluster.repairRecord("orders", 3);
    cluster.runRounds(3);
    assertThat(openFinding(cluster, "users", "new", 7).id()).isEqualTo(oldLog.lastFindingId());
    cluster.loseRecord("orders", 3);
    cluster.restartAgent(cluster.saveAgentDisk());
    cluster.restartMonitor(oldLog);
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("orders 3 old", "users 7 new");
  }

  /** The bug tables-r7-3. */
  @Test
  void staysOpenIfItsTableLeavesTheViewAndAnotherTakesTheName() {
    Finding finding = openFinding(cluster, "users", "ticket", 7);
    cluster.renameTable("users", "users_old", true);
    cluster.tables.get("users_old").isAudited = false;
    cluster.createTable("users", KEYS, Set.of(7));
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("users 7 ticket");
    assertThat(cluster.monitor.listOpenFindings().getFirst().id()).isEqualTo(finding.id());
    assertThat(cluster.listResolutions()).isEmpty();
  }

  @Test
  void passesItsNotesToTheTableThatTakesTheNameOfItsOwn() {
    openFinding(cluster, "users", "ticket", 7);
    cluster.renameTable("users", "users_old", true);
    cluster.createTable("users", KEYS, Set.of(7));
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("users 7 ticket", "users_old 7 ticket");
  }

  /** The bug tables-r7-4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsTheRecordsOfADetachedPartition(boolean hasKeyInOtherPartition) {
    Finding finding =
        openFinding(
            cluster, "users", "ticket", hasKeyInOtherPartition ? new int[] {9, 10} : new int[] {9});
    cluster.tables.get("users").sourceKeys.removeAll(createKeys(0, 10));
    cluster.tables.get("users").copyKeys.removeAll(createKeys(0, 10));
    cluster.takeSnapshot("users");
    cluster.runRounds(3);
    cluster.monitor.restoreSnapshot(cluster.monitor.createSnapshot(), 0);
    cluster.createTable("partition", createKeys(0, 10), Set.of(9));
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings())
        .isEqualTo(
            hasKeyInOtherPartition
                ? List.of("partition 9 ticket", "users 10 ticket")
                : List.of("partition 9 ticket"));
    assertThat(cluster.monitor.listOpenFindings())
        .extracting(Finding::firstSeenMillis)
        .containsOnly(finding.firstSeenMillis());
    assertThat(cluster.listResolutions()).containsExactly(Resolution.UNRESOLVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SETTLED_ROUND_COUNT})
  void followsTheRecordsOfAnAttachedPartition(int listingDelaySeconds) {
    cluster.createTable("partition", createKeys(20, 30), Set.of());
    cluster.runRounds(3);
    openFinding(cluster, "partition", "ticket", 25);
    cluster.tables.get("users").sourceKeys.addAll(createKeys(20, 30));
    cluster.tables.get("users").copyKeys.addAll(cluster.tables.get("partition").copyKeys);
    cluster.takeSnapshot("users");
    cluster.runRounds(listingDelaySeconds);
    cluster.dropTable("partition");
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("users 25 ticket");
  }

  @Test
  void passesNoNoteToAnEqualKeyThatAnotherTableLosesLater() {
    openFinding(cluster, "users", "ticket", 7);
    cluster.dropTable("users");
    cluster.runRounds(2);
    cluster.loseRecord("orders", 7);
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("orders 7");
  }

  @Test
  void passesNoNoteToAnOlderFindingOfAnEqualKey() {
    cluster.createTable("items", KEYS, Set.of(7));
    cluster.runRounds(90);
    openFinding(cluster, "users", "ticket", 7);
    cluster.dropTable("users");
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("items 7");
  }

  /** The bug operator-r10-1. */
  @ParameterizedTest
  @EnumSource(names = {"MOVE", "LOST_COPY_AGENT_DISK", "NEW_SEED"})
  void keepsTheNotesOfACopyThatItsOwnerHasNotAuditedYet(Event event) {
    Finding finding = openFinding(cluster, "users", "first", 7);
    Snapshot disk = cluster.monitor.createSnapshot();
    cluster.tables.get("users").isReadable = false;
    switch (event) {
      case MOVE -> cluster.moveCopy();
      case NEW_SEED -> cluster.changeSettings(true);
      default -> cluster.restartAgent(new TableCluster.AgentDisk("copy-0", List.of()));
    }
    cluster.restartMonitor(disk);
    cluster.runRounds(3);
    cluster.addNote(finding, "second");
    cluster.runRounds(3);
    assertThat(cluster.monitor.listSecondCopies(cluster.saveAgentDisk().agent())).isEmpty();
    cluster.restartMonitor(null);
    cluster.tables.get("users").isReadable = true;
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("users 7 first,second");
    assertThat(cluster.monitor.listOpenFindings().getFirst().id()).isEqualTo(finding.id());
    cluster.repairRecord("users", 7);
    cluster.runRounds(3);
    assertThat(cluster.countRetainedFindings()).isZero();
  }

  /** The bug operator-r10-2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsADetachedPartitionOfATableThatTakesLongToRead(boolean isMovedMeanwhile) {
    openFinding(cluster, "users", "ticket", 9);
    cluster.tables.get("users").isReadable = false;
    detachPartition(9);
    cluster.runRounds(90);
    if (isMovedMeanwhile) {
      cluster.moveCopy();
      cluster.runRounds(3);
    }
    cluster.tables.get("users").isReadable = true;
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("partition 9 ticket");
  }

  /** The bug operator-r10-3. */
  @Test
  void callsNoDetachedRecordRepairedAfterARestore() {
    openFinding(cluster, "users", "ticket", 9);
    Snapshot backup = cluster.monitor.createSnapshot();
    detachPartition(9);
    cluster.runRounds(SETTLED_ROUND_COUNT);
    cluster.restartMonitor(backup);
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("partition 9 ticket");
    assertThat(cluster.listResolutions()).containsExactly(Resolution.UNRESOLVED);
  }

  /** The bug operator-r10-6. */
  @Test
  void passesANoteThatTheBackupLacksToADetachedPartition() {
    Finding finding = openFinding(cluster, "users", "first", 9, 10);
    Snapshot backup = cluster.monitor.createSnapshot();
    cluster.addNote(finding, "second");
    cluster.runRounds(2);
    detachPartition(9);
    cluster.restartMonitor(backup);
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings())
        .containsExactly("partition 9 first,second", "users 10 first,second");
  }

  /** The bug operator-r10-7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheNotesOfATableThatGetsItsFormerNameWhileTheLogIsLost(boolean isHistoryOfName) {
    String historyId = cluster.tables.get("users").historyId;
    openFinding(cluster, "users", "first", 7);
    cluster.renameTable("users", "people", false);
    cluster.runRounds(SETTLED_ROUND_COUNT);
    cluster.addNote(cluster.getVerdict("people").findings().getFirst(), "second");
    cluster.runRounds(2);
    cluster.renameTable("people", "users", false);
    if (isHistoryOfName) {
      cluster.tables.get("users").historyId = historyId;
      cluster.takeSnapshot("users");
    }
    cluster.restartMonitor(null);
    cluster.runRounds(SETTLED_ROUND_COUNT);

    assertThat(cluster.describeFindings()).containsExactly("users 7 first,second");
  }

  /** The bug record-r7-2: the key is repaired, and a write that the copy lacks hides that. */
  @Test
  void isUnknownWhileNoReadSupportsARestoredFinding() {
    openFinding(cluster, "users", "ticket", 7);
    Snapshot disk = cluster.monitor.createSnapshot();
    cluster.repairRecord("users", 7);
    cluster.runRounds(3);
    AuditFixture audit = cluster.tables.get("users").audit;
    long snapshotPosition = audit.head + 5;
    audit.replaceSource(cluster.tables.get("users").historyId, 0);
    audit.source.beginSnapshot(snapshotPosition, null);
    KEYS.forEach(key -> audit.commitEntry(snapshotPosition, key, key == 7 ? 77 : key));
    audit.source.markCompacted(snapshotPosition);
    cluster.restartAgent(cluster.saveAgentDisk());
    cluster.restartMonitor(disk);

    for (int round = 0; round < SETTLED_ROUND_COUNT; round++) {
      cluster.runRounds(1);
      assertThat(cluster.getVerdict("users").status()).isEqualTo(Status.UNKNOWN);
      assertThat(cluster.describeFindings()).containsExactly("users 7 ticket");
    }
    audit.putRecord(7, snapshotPosition, 77);
    audit.copy.setWatermark(snapshotPosition);
    cluster.runRounds(3);
    assertThat(cluster.getVerdict("users").status()).isEqualTo(Status.CAUGHT_UP);
  }

  /** Moves the keys below 10 from {@code users} to the new table {@code partition}. */
  private void detachPartition(int lostKey) {
    cluster.tables.get("users").sourceKeys.removeAll(createKeys(0, 10));
    cluster.tables.get("users").copyKeys.removeAll(createKeys(0, 10));
    cluster.takeSnapshot("users");
    cluster.createTable("partition", createKeys(0, 10), Set.of(lostKey));
  }

  private static void checkEvents(List<Event> events, List<Integer> pauseSeconds) {
    TableCluster cluster = new TableCluster();
    cluster.createTable("users", KEYS, Set.of());
    cluster.runRounds(3);
    openFinding(cluster, "users", "repaired", 7);
    Snapshot oldMonitorDisk = cluster.monitor.createSnapshot();
    TableCluster.AgentDisk oldAgentDisk = cluster.saveAgentDisk();
    cluster.repairRecord("users", 7);
    cluster.runRounds(3);
    Finding finding = openFinding(cluster, "users", "ticket", 7);

    String name = "users";
    boolean hasMonitorCopy = true;
    boolean hasAgentCopy = true;
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      switch (event) {
        case LOST_MONITOR_DISK -> cluster.restartMonitor(null);
        case OLD_MONITOR_DISK -> cluster.restartMonitor(oldMonitorDisk);
        case LOST_COPY_AGENT_DISK ->
            cluster.restartAgent(
                new TableCluster.AgentDisk(cluster.saveAgentDisk().agent(), List.of()));
        case OLD_COPY_AGENT_DISK -> cluster.restartAgent(oldAgentDisk);
        case LOST_SOURCE_AGENT_DISK -> cluster.takeSnapshot(name);
        case MOVE -> cluster.moveCopy();
        case NEW_SEED, NEW_PROJECTION -> cluster.changeSettings(event == Event.NEW_SEED);
        case RENAME, RENAME_WITH_NEW_HISTORY -> {
          cluster.renameTable(name, name + "_new", event == Event.RENAME);
          name += "_new";
        }
      }
      hasMonitorCopy &= event != Event.LOST_MONITOR_DISK && event != Event.OLD_MONITOR_DISK;
      hasAgentCopy &= event != Event.LOST_COPY_AGENT_DISK && event != Event.OLD_COPY_AGENT_DISK;
      cluster.runRounds(pauseSeconds.get(index));
      if (pauseSeconds.get(index) == SETTLED_ROUND_COUNT && (hasMonitorCopy || hasAgentCopy)) {
        hasMonitorCopy = true;
        hasAgentCopy = true;
      }
    }
    cluster.runRounds(2 * SETTLED_ROUND_COUNT);

    String description = "events=%s, pauseSeconds=%s".formatted(events, pauseSeconds);
    assertThat(cluster.describeFindings())
        .as(description)
        .singleElement(STRING)
        .startsWith(name + " 7");
    assertThat(cluster.getVerdict(name).status()).as(description).isEqualTo(Status.MISSING);
    if (hasMonitorCopy || hasAgentCopy) {
      assertThat(cluster.describeFindings().getFirst()).as(description).endsWith("ticket");
      assertThat(cluster.monitor.listOpenFindings().getFirst().firstSeenMillis())
          .as(description)
          .isLessThanOrEqualTo(finding.firstSeenMillis());
    }
    cluster.repairRecord(name, 7);
    cluster.runRounds(3);
    assertThat(cluster.getVerdict(name).status()).as(description).isEqualTo(Status.CAUGHT_UP);
    cluster.advanceTime(Duration.ofHours(1));
    cluster.runRounds(1);
    assertThat(cluster.countRetainedFindings()).as(description).isZero();
  }

  private static Finding openFinding(TableCluster cluster, String name, String note, int... keys) {
    IntStream.of(keys).forEach(key -> cluster.loseRecord(name, key));
    cluster.runRounds(3);
    Finding finding = cluster.getVerdict(name).findings().getFirst();
    cluster.addNote(finding, note);
    cluster.runRounds(2);
    return finding;
  }

  private static Set<Integer> createKeys(int start, int end) {
    return IntStream.range(start, end).boxed().collect(Collectors.toSet());
  }
}
