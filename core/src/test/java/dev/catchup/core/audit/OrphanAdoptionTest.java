package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Orphan;
import dev.catchup.core.report.TableBackup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new gap table takes over the finding of key 10, while key 5 is incorrect too. */
class OrphanAdoptionTest {
  private final AuditFixture fixture = new AuditFixture(true);
  private GapGroup group;

  @BeforeEach
  void loseTable() throws IOException {
    for (int key = 0; key < 20; key++) {
      fixture.replicateWrite(key, key);
    }
    fixture.runRound();
    fixture.deleteRecord(10);
    group = fixture.runRounds(2).gaps().groups().getFirst();
    fixture.restartCopyAgent(null);
    fixture.deleteRecord(5);
  }

  @Test
  void emptiesTheGroupOnItsRepairEvenBelowTheWatermark() {
    fixture.copy.setWatermark(2);
    assertThat(offerOrphan(AuditFixture.HISTORY_ID).gaps().groups())
        .extracting(GapGroup::id)
        .containsExactly(group.id());

    fixture.putRecord(10, 10, 10);

    assertThat(fixture.runRound().gaps().addedCountsOfEmptyGroups()).containsEntry(group.id(), 1L);
  }

  @Test
  void confirmsTheKeyInItsOwnGroup() {
    assertThat(offerOrphan(AuditFixture.HISTORY_ID).gaps().groups())
        .filteredOn(listed -> listed.fromPosition() == 10)
        .singleElement()
        .matches(listed -> listed.isConfirmed() && listed.id() == group.id());
  }

  @Test
  void keepsTheGroupWhileASnapshotHidesTheVersionsOfItsKey() {
    fixture.replaceSource(AuditFixture.HISTORY_ID, 0);
    for (int key = 0; key < 20; key++) {
      fixture.commitEntry(99, key, key);
    }
    fixture.source.markCompacted(99);
    assertThat(offerOrphan(AuditFixture.HISTORY_ID).gaps().addedCountsOfEmptyGroups()).isEmpty();

    fixture.putRecord(10, 10, 10);

    assertThat(fixture.runRounds(2).gaps().addedCountsOfEmptyGroups()).containsKey(group.id());
  }

  @Test
  void ignoresAPositionOfAnotherHistory() {
    fixture.putRecord(10, 10, 10);

    assertThat(offerOrphan("other").gaps().addedCountsOfEmptyGroups()).isEmpty();
  }

  @Test
  void adoptsARangeFromTheBackupOfAnotherStoreWithoutItsPositions() throws IOException {
    fixture.deleteRecord(11);
    fixture.deleteRecord(12);
    GapGroup range = fixture.runRounds(2).gaps().groups().getLast();
    TableBackup backup = fixture.keeper.getBackup();
    fixture.binding = new TableKeeper.Binding(2, 2, 2, 1);
    fixture.restartCopyAgent(null);
    fixture.copy.setWatermark(2);
    fixture.deleteRecord(15);
    fixture.runRounds(20);

    fixture.keeper.restoreBackup(backup, fixture.nowNanos);

    assertThat(fixture.runRounds(2).gaps().groups())
        .filteredOn(listed -> listed.fromPosition() >= 10)
        .singleElement()
        .matches(listed -> listed.id() == range.id() && listed.recordCount() == 3);
    IntStream.range(10, 13).forEach(key -> fixture.putRecord(key, key, key));
    assertThat(fixture.runRound().gaps().addedCountsOfEmptyGroups()).containsEntry(range.id(), 3L);
  }

  @Test
  void adoptsARangeFromALegacyBackupWhoseProjectionTheUpgradeRevised() throws IOException {
    fixture.deleteRecord(11);
    fixture.deleteRecord(12);
    GapGroup range = fixture.runRounds(2).gaps().groups().getLast();
    // Format 2 has one ID in its header, and format 3 has four.
    byte[] bytes = fixture.keeper.getBackup().getBytes();
    ByteBuffer legacy = ByteBuffer.allocate(bytes.length - 24);
    legacy.putInt(2).putLong(7).put(bytes, 36, bytes.length - 40);
    CRC32C checksum = new CRC32C();
    checksum.update(legacy.array(), 0, legacy.position());
    legacy.putInt((int) checksum.getValue());
    fixture.binding = new TableKeeper.Binding(2, 2, 2, 1, 7);
    fixture.restartCopyAgent(null);

    fixture.keeper.restoreBackup(new TableBackup(legacy.array()), fixture.nowNanos);

    fixture.runRounds(2);
    IntStream.range(10, 13).forEach(key -> fixture.putRecord(key, key, key));
    assertThat(fixture.runRound().gaps().addedCountsOfEmptyGroups()).containsEntry(range.id(), 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritsTheAgeOfAGapOnlyUnderEqualOptions(boolean hasEqualOptions) throws IOException {
    AuditFixture moved = new AuditFixture(false);
    moved.replicateWrite(1, 1);
    moved.skipWrite(2, 2);
    moved.runRounds(35);
    TableBackup backup = moved.keeper.getBackup();
    moved.binding = new TableKeeper.Binding(2, 2, hasEqualOptions ? 1 : 2, 1);
    moved.restartCopyAgent(null);
    moved.runRound();

    moved.keeper.restoreBackup(backup, moved.nowNanos);

    assertThat(moved.runRounds(15).gaps().groups().getFirst().isConfirmed())
        .isEqualTo(hasEqualOptions);
  }

  private AuditResult offerOrphan(String historyId) {
    fixture.keeper.getTable().offerOrphan(new Orphan(historyId, group));
    return fixture.runRounds(4);
  }
}
