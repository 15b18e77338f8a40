package dev.catchup.testbed.checker;

import static dev.catchup.testbed.checker.truth.Limits.NEVER;
import static dev.catchup.testbed.checker.truth.Limits.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.testbed.checker.truth.FaultLog;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.GapKind;
import dev.catchup.testbed.checker.truth.GroundTruth;
import dev.catchup.testbed.checker.truth.Limits;
import dev.catchup.testbed.checker.truth.Moment;
import dev.catchup.testbed.checker.truth.Projection;
import dev.catchup.testbed.checker.truth.RemovalTimes;
import dev.catchup.testbed.checker.truth.ShardLogBuilder;
import dev.catchup.testbed.checker.truth.ViewShardTruth;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.events.StoreJournal;
import dev.catchup.testbed.common.events.StoreWrite;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases that the simulated runs lack. The log is a at 10, b at 20, a at 30, all from time 0. */
final class GroundTruthTest {
  private static final RunSpec.View VIEW = new RunSpec.View("permissions", false);
  private static final String READER = "{\"principal\":\"p\",\"role\":\"reader\"}";
  private static final String WRITER = "{\"principal\":\"p\",\"role\":\"writer\"}";
  private static final Map<String, List<String>> COMPLETE_ROWS =
      Map.of("a", List.of(WRITER), "b", List.of(READER));

  @TempDir Path directory;
  private final List<RunEvent> events = new ArrayList<>(List.of(new RunEvent.LoadStarted(0)));
  private final List<ShardLogBuilder.Entry> entries =
      new ArrayList<>(
          List.of(
              createEntry(10, "a", READER),
              createEntry(20, "b", READER),
              createEntry(30, "a", WRITER)));
  private final RemovalTimes removals = new RemovalTimes();
  private long time;
  private long lastAcknowledgementTime;

  @BeforeEach
  void assignFirstOwner() {
    assignOwner(0, 0);
  }

  @Test
  void treatsEntryHeldByStalledWorkerAsInFlightUntilGapTimeout() throws IOException {
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 30, 10, 30);
      writeEntries(journal, 41, 30, 20);
    }

    ViewShardTruth truth = deriveTruth(null, COMPLETE_ROWS);

    assertThat(getVerifiedPosition(truth, 5)).isEqualTo(19);
    assertThat(getVerifiedPosition(truth, 42)).isEqualTo(30);
    assertThat(truth.gaps()).hasSize(1);
    assertThat(truth.gaps().getFirst().positions().toLongArray()).containsExactly(20);
    assertThat(truth.gaps().getFirst().findConfirmationTime(false)).isEqualTo(NEVER);
  }

  @Test
  void verifiesNoEntryThatALaterOneUndoesUntilTheCopyHasPassedIt() throws IOException {
    entries.add(createEntry(40, "b", WRITER));
    entries.add(createEntry(50, "b", READER));
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 30, 10, 20, 30);
      writeEntries(journal, 5, 40);
    }

    ViewShardTruth truth = deriveTruth(null, COMPLETE_ROWS);

    assertThat(getVerifiedPosition(truth, 3)).isEqualTo(39);
    assertThat(getVerifiedPosition(truth, 6)).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "6, true"})
  void permitsFindingOfSkipOnlyWhileTheEntryThatUndoesItMayBeUncommitted(
      int acknowledgementSecond, boolean isPermitted) throws IOException {
    entries.add(createEntry(40, "b", WRITER));
    entries.add(createEntry(50, "b", READER));
    lastAcknowledgementTime = acknowledgementSecond * SECOND;
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 30, 10, 20, 30);
      time = 5 * SECOND;
      StoreWrite write = createWrite(40);
      write.addSkipped(0, 40, 7);
      journal.endWrite(journal.beginWrite(write));
    }

    List<Gap> gaps = deriveTruth(null, COMPLETE_ROWS).gaps();

    assertThat(gaps).hasSize(isPermitted ? 1 : 0);
    for (Gap gap : gaps) {
      assertThat(gap.positions().toLongArray()).containsExactly(40);
      assertThat(gap.findConfirmationTime(true)).isEqualTo(5 * SECOND);
      assertThat(gap.repair()).isEqualTo(new Moment(5 * SECOND, 6 * SECOND));
    }
  }

  @Test
  void keepsPositionsThatTheWatermarkClaimedBeforeARewind() throws IOException {
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 20, 20);
      assertThat(listFirstGapPositions()).containsExactly(10);

      writeEntries(journal, 2, 30);
      writeEntries(journal, 60, 20);
      assertThat(listFirstGapPositions()).containsExactly(10, 30);
    }
  }

  @Test
  void treatsSupersededEntryOfCompactedLogAsLag() throws IOException {
    removals.recordRemoval(10, 0);
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 20, 20);
      writeEntries(journal, 5, 30, 30);
    }

    assertThat(deriveTruth(Duration.ZERO, COMPLETE_ROWS).gaps())
        .extracting(Gap::cause)
        .containsExactly(Gap.Cause.COMPACTED_ENTRY);
    assertThat(deriveTruth(null, COMPLETE_ROWS).gaps())
        .extracting(Gap::cause)
        .containsExactly(Gap.Cause.UNAPPLIED_ENTRY);
  }

  @Test
  void doesNotExcuseEntryThatEveryReplicaHadWhenTheGapWasSeen() throws IOException {
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 20, 20);
      writeEntries(journal, 70, 30, 30);
    }

    assertThat(deriveTruth(Duration.ZERO, COMPLETE_ROWS).gaps())
        .extracting(Gap::cause)
        .containsExactly(Gap.Cause.UNAPPLIED_ENTRY);
    removals.recordRemoval(10, 10 * SECOND);
    assertThat(deriveTruth(Duration.ZERO, COMPLETE_ROWS).gaps())
        .extracting(Gap::cause)
        .containsExactly(Gap.Cause.UNAPPLIED_ENTRY);
  }

  @Test
  void doesNotExcuseEntryThatIsTooYoungForCompaction() throws IOException {
    removals.recordRemoval(10, 0);
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 20, 20);
      writeEntries(journal, 70, 30, 30);
    }

    assertThat(deriveTruth(Duration.ofSeconds(10), COMPLETE_ROWS).gaps())
        .extracting(Gap::cause)
        .containsExactly(Gap.Cause.UNAPPLIED_ENTRY);
  }

  @Test
  void takesRemovedTombstoneForUndecidable() throws IOException {
    entries.add(1, new ShardLogBuilder.Entry(15, 0, "a", null));
    removals.recordRemoval(15, 0);
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 20, 10, 20);
      writeEntries(journal, 70, 30, 30);
    }

    assertThat(deriveTruth(Duration.ZERO, COMPLETE_ROWS).gaps())
        .extracting(
            Gap::cause, gap -> gap.positions().getLong(0), gap -> gap.findConfirmationTime(false))
        .containsExactly(tuple(Gap.Cause.COMPACTED_TOMBSTONE, 15L, Limits.NEVER));
  }

  @Test
  void excusesCompactedEntryOnlyUntilTheWatermarkPassesItsSuccessor() throws IOException {
    removals.recordRemoval(10, 0);
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 20, 20);
      writeEntries(journal, 5, 30);
    }

    assertThat(deriveTruth(Duration.ZERO, Map.of("b", List.of(READER))).gaps())
        .extracting(Gap::cause, gap -> gap.start().earliest())
        .containsExactly(
            tuple(Gap.Cause.COMPACTED_ENTRY, SECOND), tuple(Gap.Cause.UNAPPLIED_ENTRY, 5 * SECOND));
  }

  @Test
  void confirmsSupersededEntryAtOnceOnlyIfApplierDroppedIt() {
    assertThat(createCompactedGap(Set.of(1)).findConfirmationTime(true)).isEqualTo(SECOND);
    assertThat(createCompactedGap(Set.of(1)).findConfirmationTime(false)).isEqualTo(NEVER);
    assertThat(createCompactedGap(Set.of()).findConfirmationTime(true)).isEqualTo(NEVER);
  }

  @Test
  void resolvesInterruptedWriteFromFinalContents() throws IOException {
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 30, 10, 30);
      journal.beginWrite(createWrite(30, 20));
    }

    ViewShardTruth applied = deriveTruth(null, COMPLETE_ROWS);
    ViewShardTruth lost = deriveTruth(null, Map.of("a", List.of(WRITER)));

    assertThat(applied.contradictions()).isEmpty();
    assertThat(getVerifiedPosition(applied, 50)).isEqualTo(30);
    assertThat(lost.contradictions()).isEmpty();
    assertThat(getVerifiedPosition(lost, 50)).isEqualTo(19);
  }

  @Test
  void restoresStateOfOldDisk() throws IOException {
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 10, 10);
      writeEntries(journal, 3, 30, 20, 30);
    }
    events.add(new RunEvent.DiskReplaced(5 * SECOND, new Node(Node.Role.COPY_HOST, 0), 2 * SECOND));
    try (StoreJournal journal = openJournal(0, 6)) {
      writeEntries(journal, 7, 10);
    }

    ViewShardTruth truth = deriveTruth(null, Map.of("a", List.of(READER)));

    assertThat(truth.contradictions()).isEmpty();
    assertThat(truth.gaps()).isEmpty();
    assertThat(getVerifiedPosition(truth, 4)).isEqualTo(30);
    assertThat(getVerifiedPosition(truth, 20)).isEqualTo(19);
  }

  @Test
  void repairsGapOfFormerOwnerWhenNewOwnerIsCorrect() throws IOException {
    try (StoreJournal formerJournal = openJournal(0, 0);
        StoreJournal newJournal = openJournal(1, 0)) {
      writeEntries(formerJournal, 1, 30, 10, 30);
      assignOwner(1, 50);
      writeEntries(newJournal, 55, 10, 10);
      writeEntries(newJournal, 58, 30, 20, 30);
    }

    ViewShardTruth truth = deriveTruth(null, COMPLETE_ROWS);

    assertThat(truth.contradictions()).isEmpty();
    assertThat(truth.gaps())
        .extracting(Gap::repair)
        .containsExactly(new Moment(50 * SECOND, 58 * SECOND));
  }

  @Test
  void rejectsDuplicateRowThatTheJournalLacks() throws IOException {
    try (StoreJournal journal = openJournal(0, 0)) {
      writeEntries(journal, 1, 30, 10, 20, 30);
    }

    ViewShardTruth truth =
        deriveTruth(null, Map.of("a", List.of(WRITER), "b", List.of(READER, READER)));

    assertThat(truth.contradictions())
        .containsExactly(
            "key=b is unlike any source version in the store, but as of position 20 by the journal");
  }

  private void assignOwner(int host, int second) {
    events.add(
        new RunEvent.OwnerAssigned(
            second * SECOND,
            VIEW.name(),
            0,
            new Node(Node.Role.COPY_HOST, host),
            new Node(Node.Role.COPY_AGENT, host),
            "copy-" + host));
  }

  private StoreJournal openJournal(int host, int second) throws IOException {
    time = second * SECOND;
    return StoreJournal.open(directory, host, VIEW.name(), () -> time);
  }

  private void writeEntries(StoreJournal journal, int second, long watermark, long... positions) {
    time = second * SECOND;
    journal.endWrite(journal.beginWrite(createWrite(watermark, positions)));
  }

  private static Gap createCompactedGap(Set<Integer> faultIds) {
    Moment start = new Moment(SECOND, SECOND);
    Moment end = new Moment(5 * SECOND, 5 * SECOND);
    return new Gap(
        "a",
        LongList.of(10),
        true,
        Gap.Cause.COMPACTED_ENTRY,
        Set.of(GapKind.STALE),
        SECOND,
        start,
        end,
        end,
        faultIds);
  }

  private static StoreWrite createWrite(long watermark, long... positions) {
    StoreWrite write = new StoreWrite();
    for (long position : positions) {
      write.addApplied(0, position);
    }
    write.addWatermark(0, watermark);
    return write;
  }

  private long[] listFirstGapPositions() throws IOException {
    return deriveTruth(null, Map.of("b", List.of(READER)))
        .gaps()
        .getFirst()
        .positions()
        .toLongArray();
  }

  private ViewShardTruth deriveTruth(Duration logRetention, Map<String, List<String>> finalRows) {
    ShardLogBuilder builder = new ShardLogBuilder();
    builder.addEntries(entries);
    builder.compareStore(
        VIEW.name(),
        Projection.PERMISSIONS,
        sink -> finalRows.forEach((key, rows) -> rows.forEach(row -> sink.accept(key, row))));
    List<URI> unusedUrls = Collections.nCopies(2, URI.create("http://127.0.0.1:0"));
    RunSpec spec =
        new RunSpec(
            directory,
            directory,
            "unused",
            "unused",
            1,
            logRetention,
            List.of(VIEW),
            unusedUrls,
            unusedUrls,
            3,
            2,
            0);
    return new GroundTruth(spec, new FaultLog(spec, events), List.of(0))
        .deriveTruth(
            VIEW,
            0,
            builder.build(position -> position < 50 ? 0 : lastAcknowledgementTime, removals));
  }

  private static ShardLogBuilder.Entry createEntry(long position, String key, String aclEntry) {
    return new ShardLogBuilder.Entry(
        position, 0, key, ("{\"acl\":[" + aclEntry + "]}").getBytes(UTF_8));
  }

  private static long getVerifiedPosition(ViewShardTruth truth, int second) {
    return truth
        .ownerships()
        .getLast()
        .timeline()
        .computeBounds(second * SECOND, second * SECOND)
        .maxVerifiedPosition();
  }
}
