package dev.catchup.connector.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.catchup.connector.contract.copy.CopyRecorder;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replica has decoded one batch of {@link #EPOCH}, and has no file of its leader epochs. */
class ReplicaFollowerTest {
  private static final int EPOCH = 7;

  private final CopyRecorder recorder = new CopyRecorder();
  private final CopyBatch batch = new CopyBatch(Set.of(ShardId.of(0)), recorder);
  private LogDirectory logs;
  private ReplicaFollower replica;

  @BeforeEach
  void readFirstBatch(@TempDir Path directory) throws IOException {
    logs = new LogDirectory(directory);
    logs.appendBatches(0, 0, createBatch(0, EPOCH));
    replica = createFollower();
    readChanges(1);
  }

  @Test
  void takesTheLeaderEpochFromTheLastBatch() {
    assertThat(replica.findLastEpoch(EPOCH)).isEqualTo(EPOCH);
    assertThat(replica.findLastEpoch(EPOCH + 1)).isEqualTo(LeaderHead.NO_EPOCH);
  }

  @Test
  void appliesNoHeadToAReplacementFromAnEarlierEpoch() throws IOException {
    Files.write(logs.getSegment(0, 0), new byte[0]);
    logs.appendBatches(0, 0, createBatch(0, EPOCH - 1), createBatch(1, EPOCH - 1));
    replica.detectChange();
    replica.findLastEpoch(EPOCH);

    assertThatIOException().isThrownBy(() -> readChanges(2));
    assertThat(replica.findLastEpoch(EPOCH)).isEqualTo(LeaderHead.NO_EPOCH);
  }

  @Test
  void sharesTheTimeOfLongReadsOnceAfterACheckpoint() throws IOException {
    ByteArrayDataOutput checkpoint = ByteStreams.newDataOutput();
    replica.writeCheckpoint(checkpoint);
    replica = createFollower();
    replica.readCheckpoint(ByteStreams.newDataInput(checkpoint.toByteArray()), true);
    assertThat(replica.needsLongRead()).isTrue();

    readChanges(1);
    assertThat(replica.needsLongRead()).isFalse();
  }

  private ReplicaFollower createFollower() throws IOException {
    return new ReplicaFollower((BrokerLog) logs.configureCopy(), ShardId.of(0), null);
  }

  private void readChanges(long committedOffset) throws IOException {
    RowWriter writer = new RowWriter(Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1), batch);
    replica.readChanges(HighWatermarkCheckpoint.EMPTY, committedOffset, writer, () -> false);
  }

  private static MemoryRecords createBatch(long offset, int epoch) {
    return MemoryRecords.withRecords(
        offset, Compression.NONE, epoch, LogDirectory.createRecord("k" + offset, "title"));
  }
}
