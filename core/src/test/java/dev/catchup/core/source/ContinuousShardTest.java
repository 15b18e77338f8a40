package dev.catchup.core.source;

import static dev.catchup.core.source.RandomLog.KEY_COUNT;
import static dev.catchup.core.source.RandomLog.createKey;
import static dev.catchup.core.source.RandomLog.createPool;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.SourceShardCodec.ClockReading;
import dev.catchup.spi.source.ResumePoint;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

/** A shard keeps what it knows when its projections change, or when it moves between agents. */
class ContinuousShardTest {
  private static final long HEAD = 100;
  private static final List<Long> OLD_IDS = List.of(7L);
  private static final List<Long> NEW_IDS = List.of(8L, 7L);
  private static final ClockReading NOW = new ClockReading(0, 0);

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CheckpointOutput output = new CheckpointOutput(bytes);

  @Property(tries = 100)
  void backfillsEveryVersionFromLog(@ForAll long seed, @ForAll @LongRange(max = 60) long position)
      throws IOException {
    RandomLog log = new RandomLog(seed, HEAD);
    // The checkpoint has entries above its resume point, whose undo must not delete filtered keys.
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    SourceShardCodec.writeShard(
        new CheckpointOutput(saved), log.readShard(OLD_IDS, 70), createPoint(position), -1, NOW);
    SourceShard shard = readShard(saved, NEW_IDS, createPool(1000));
    assertThat(shard.isProjectionBuilt(0)).isFalse();
    assertThat(shard.isProjectionBuilt(1)).isTrue();
    log.appendEntries(shard, position, 80);

    ProjectionBackfill backfill =
        new ProjectionBackfill(shard, log.readShard(List.of(8L), 75), 8, 70);
    assertThat(backfill.runStep()).isFalse();
    log.appendEntries(shard, 80, HEAD);
    assertThat(backfill.runStep()).isTrue();

    assertThat(shard.isProjectionBuilt(0)).isTrue();
    log.assertContents(shard, 0, 0, HEAD);
    log.assertContents(shard, 1, 0, HEAD);
  }

  @Property(tries = 10)
  void backfillsEachProjectionOfSharedId(@ForAll long seed) throws IOException {
    RandomLog log = new RandomLog(seed, HEAD);
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    SourceShardCodec.writeShard(
        new CheckpointOutput(saved), log.readShard(OLD_IDS, HEAD), createPoint(HEAD), -1, NOW);
    SourceShard shard = readShard(saved, List.of(8L, 8L), createPool(1000));

    for (int projection = 0; projection < 2; projection++) {
      ProjectionBackfill backfill =
          new ProjectionBackfill(shard, log.readShard(List.of(8L), HEAD), 8, HEAD);
      assertThat(backfill.runStep()).isFalse();
      assertThat(backfill.runStep()).isTrue();
      assertThat(shard.isProjectionBuilt(projection)).isTrue();
      log.assertContents(shard, projection, 0, HEAD);
    }
  }

  @Property(tries = 100)
  void leavesVersionsBeforeDonorSnapshotUndecidable(
      @ForAll long seed, @ForAll @LongRange(min = 10, max = 70) long snapshotPosition) {
    RandomLog log = new RandomLog(seed, HEAD);
    SourceShard shard = log.readShard(OLD_IDS, 10);
    shard.changeProjections(NEW_IDS, createPool(1000));
    log.appendEntries(shard, 10, HEAD);
    SourceShard donor = new SourceShard("history", 0, List.of(8L), createPool(1000));
    log.appendSnapshot(donor, snapshotPosition);
    donor.markCompacted(snapshotPosition);
    log.appendEntries(donor, snapshotPosition, 70);

    ProjectionBackfill backfill = new ProjectionBackfill(shard, donor, 8, 70);
    assertThat(List.of(backfill.runStep(), backfill.runStep())).containsExactly(false, true);

    log.assertContents(shard, 0, snapshotPosition, HEAD);
    log.assertContents(shard, 1, 0, HEAD);
    for (long position = 0; position < snapshotPosition; position++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        assertThat(RandomLog.findVersion(shard, key, 0, position).fingerprint())
            .isIn(Fingerprints.UNDECODABLE, log.computeFingerprint(key, 8, position));
      }
    }
  }

  @Property(tries = 100)
  void continuesPeerStateWithOwnEntries(
      @ForAll long seed, @ForAll @LongRange(min = 30, max = HEAD) long peerHead)
      throws IOException {
    RandomLog log = new RandomLog(seed, HEAD);
    SourceShard own = new SourceShard("history", 0, NEW_IDS, createPool(1000));
    log.appendSnapshot(own, 50);
    own.markCompacted(50);
    log.appendEntries(own, 50, HEAD);
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    SourceShardCodec.writeShard(
        new CheckpointOutput(saved), log.readShard(NEW_IDS, HEAD), createPoint(peerHead), -1, NOW);
    SourceShard received = readShard(saved, NEW_IDS, createPool(1000));

    boolean isContinued = received.appendEntriesOf(own);

    assertThat(isContinued).isEqualTo(peerHead >= 50);
    log.assertContents(received, 0, 0, isContinued ? HEAD : peerHead);
  }

  @Test
  void refusesToContinuePeerStateAcrossTruncation() {
    RandomLog log = new RandomLog(1, HEAD);
    SourceShard own = new SourceShard("history", 40, OLD_IDS, createPool(1000));
    own.deleteAllRecords(HEAD + 1, 0);

    assertThat(log.readShard(OLD_IDS, HEAD).appendEntriesOf(own)).isFalse();
  }

  @Test
  void savesShardThatIsWrittenAndTrimmedBetweenBlocks() throws IOException {
    long head = 30_000;
    RandomLog log = new RandomLog(1, head + 100);
    SourceShard shard = log.readShard(OLD_IDS, head);
    SourceShardWriter writer =
        SourceShardWriter.writeIndex(output, shard, createPoint(head - 20), -1, NOW);
    assertThat(writer.writeHistoryBlock(output)).isTrue();
    log.appendEntries(shard, head, head + 100);
    shard.trimHistory(1, head - 50);
    assertThat(writer.writeHistoryBlock(output)).isFalse();

    SourceShard restored = readShard(bytes, OLD_IDS, createPool(1000));

    assertThat(restored.getHistoryFloor())
        .isEqualTo(shard.getHistoryFloor())
        .isEqualTo(writer.getSavedFloor());
    log.appendEntries(restored, head - 20, head + 10);
    log.assertContents(restored, 0, head - 50, head + 10);
  }

  @Test
  void cancelsCheckpointOfShardWhoseProjectionsChange() throws IOException {
    SourceShard shard = new RandomLog(1, HEAD).readShard(OLD_IDS, HEAD);
    SourceShardWriter writer =
        SourceShardWriter.writeIndex(output, shard, createPoint(HEAD), -1, NOW);

    shard.changeProjections(NEW_IDS, createPool(1000));

    assertThatThrownBy(() -> writer.writeHistoryBlock(output))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void loadsNewestHistoryIfPoolIsTooSmall() throws IOException {
    RandomLog log = new RandomLog(1, 1000);
    SourceShard shard = log.readShard(OLD_IDS, 1000);
    shard.addUndecodableReason(createKey(1), 0, "not JSON");
    SourceShardCodec.writeShard(output, shard, createPoint(1000), -1, NOW);

    SourceShard restored = readShard(bytes, NEW_IDS, createPool(4));

    assertThat(restored.getHistoryFloor()).isBetween(900L, 990L);
    log.assertContents(restored, 1, restored.getHistoryFloor(), 1000);
    assertThat(restored.describeUndecodable(createKey(1), 1)).isEqualTo("not JSON");
    assertThat(restored.describeUndecodable(createKey(1), 0)).isNotEqualTo("not JSON");
  }

  @Test
  void keepsExceededRowCountThroughRestart() throws IOException {
    SourceShard shard = new RandomLog(1, HEAD).readShard(OLD_IDS, HEAD);
    new RowCountLimit(shard).markExceeded(0);
    SourceShardCodec.writeShard(output, shard, createPoint(HEAD), -1, NOW);

    RowCountLimit restored = new RowCountLimit(readShard(bytes, NEW_IDS, createPool(1000)));

    assertThat(restored.isExceeded(1)).isTrue();
    assertThat(restored.isExceeded(0)).isFalse();
  }

  @Test
  void keepsPositionsOfUnchangedKeysThroughInterruptedSnapshotAndRestart() throws IOException {
    RandomLog log = new RandomLog(1, HEAD);
    SourceShard interrupted = new SourceShard("history", 0, OLD_IDS, createPool(1000));
    interrupted.beginSnapshot(200, log.readShard(OLD_IDS, HEAD));
    SourceShard shard = new SourceShard("history", 0, OLD_IDS, createPool(1000));
    shard.beginSnapshot(300, interrupted);
    log.appendSnapshot(shard, 300);
    SourceShard expected = log.readShard(OLD_IDS, HEAD);
    for (int key = 0; key < KEY_COUNT; key++) {
      if (!expected.isKeyDeleted(createKey(key))) {
        shard.restorePosition(createKey(key));
      }
    }
    shard.markCompacted(300);
    SourceShardCodec.writeShard(output, shard, createPoint(300), -1, NOW);

    SourceShard restored = readShard(bytes, OLD_IDS, createPool(1000));

    assertThat(restored.getSnapshotPosition()).isEqualTo(300);
    for (int key = 0; key < KEY_COUNT; key++) {
      if (!expected.isKeyDeleted(createKey(key))) {
        assertThat(restored.getLatestVersion(createKey(key), 0).position())
            .isEqualTo(expected.getLatestVersion(createKey(key), 0).position());
      }
    }
  }

  private static ResumePoint createPoint(long position) {
    return new ResumePoint("history", position, "");
  }

  private static SourceShard readShard(ByteArrayOutputStream saved, List<Long> ids, ChunkPool pool)
      throws IOException {
    CheckpointInput input =
        new CheckpointInput(new ByteArrayInputStream(saved.toByteArray()), saved.size());
    return SourceShardCodec.readShard(input, ids, pool, NOW::convertTime).shard();
  }
}
