package dev.catchup.connector.kafka.log;

import static dev.catchup.connector.kafka.LogDirectory.createMarker;
import static dev.catchup.connector.kafka.LogDirectory.createTransaction;
import static org.apache.kafka.common.record.internal.ControlRecordType.ABORT;
import static org.apache.kafka.common.record.internal.ControlRecordType.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producer 1 commits, and then aborts offset 3. Producer 2 aborts offset 2 after that. */
@Execution(ExecutionMode.CONCURRENT)
class AbortIndexTest {
  private LogDirectory logs;
  private CopyFollower follower;
  private Path index;

  @BeforeEach
  void createLog(@TempDir Path directory) throws IOException {
    logs = new LogDirectory(directory);
    logs.appendBatches(
        0,
        0,
        createTransaction(0, 1, "committed"),
        createMarker(1, 1, COMMIT),
        createTransaction(2, 2, "second"),
        createTransaction(3, 1, "first"));
    logs.appendBatches(0, 4, createMarker(4, 1, ABORT), createMarker(5, 2, ABORT));
    logs.appendAbort(0, 4, 1, 3, 4, 2);
    logs.appendAbort(0, 4, 2, 2, 5, 6);
    logs.setHighWatermark(0, 6);
    index = logs.getAbortIndex(0, 4);
    follower =
        new CopyFollower(
            logs.configureCopy(), Set.of(0), Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
  }

  @AfterEach
  void closeReader() throws IOException {
    follower.close();
  }

  @ParameterizedTest
  @CsvSource({
    "version, 1, 0",
    "producer, 9, 2",
    "first offset above the records, 17, 2",
    "lower marker offset, 25, 2",
    "higher marker offset, 25, 3",
    "stable offset above an open transaction, 33, 0"
  })
  void findsFlippedBitUntilItIsRepaired(String field, int byteIndex, int bitIndex)
      throws IOException {
    assertThat(isDamagedAfterScrub()).isFalse();

    LogDirectory.flipBit(index, byteIndex, bitIndex);
    assertThat(isDamagedAfterScrub()).as(field).isTrue();

    LogDirectory.flipBit(index, byteIndex, bitIndex);
    follower.readUntil(() -> assertThat(isDamagedAfterScrub()).isFalse());
  }

  @Test
  void findsEntryThatHidesCommittedRecord() throws IOException {
    Files.write(index, ByteBuffer.wrap(Files.readAllBytes(index)).putLong(10, 0).array());

    assertThat(isDamagedAfterScrub()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 67})
  void findsIndexThatIsLostOrShortenedWhileAgentIsDown(int size) throws IOException {
    assertThat(isDamagedAfterScrub()).isFalse();
    follower.resumeReader(follower.suspendReader());
    assertThat(isDamagedAfterScrub()).isFalse();
    assertThat(follower.getRecorder().getResetCount()).isOne();

    byte[] checkpoint = follower.suspendReader();
    if (size < 0) {
      Files.delete(index);
    } else {
      Files.write(index, Arrays.copyOf(Files.readAllBytes(index), size));
    }
    follower.resumeReader(checkpoint);

    assertThat(isDamagedAfterScrub()).isTrue();
  }

  /** Version 5 lacks the counts of the index's ranges and of the open transactions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesVersion5OnlyWithoutIndex(boolean hasIndex) throws IOException {
    logs.setHighWatermark(0, 2);
    assertThat(isDamagedAfterScrub()).isFalse();
    byte[] checkpoint = follower.suspendReader();
    if (!hasIndex) {
      Files.delete(index);
    }

    follower.resumeReader(
        ByteBuffer.wrap(Arrays.copyOf(checkpoint, checkpoint.length - 2 * Integer.BYTES))
            .putInt(0, 5)
            .array());

    assertThat(isDamagedAfterScrub()).isFalse();
    assertThat(follower.getRecorder().getResetCount()).isEqualTo(hasIndex ? 2 : 1);
  }

  /** The cleaner drops the entry of a marker with its last record, and keeps the marker. */
  @Test
  void acceptsMarkerWithoutRecordsWithOrWithoutEntry() throws IOException {
    assertThat(isDamagedAfterScrub()).isFalse();
    logs.appendBatches(
        0,
        4,
        createMarker(6, 3, ABORT),
        createMarker(7, 4, ABORT),
        createTransaction(8, 1, "third"),
        createMarker(9, 1, ABORT));
    logs.appendAbort(0, 4, 4, 0, 7, 8);
    logs.appendAbort(0, 4, 1, 8, 9, 10);
    logs.setHighWatermark(0, 10);

    assertThat(isDamagedAfterScrub()).isFalse();
    assertThat(follower.getRecorder().getResetCount()).isOne();
  }

  @Test
  void forgetsIndexThatRetentionRemoves() throws IOException {
    logs.appendBatches(0, 6, createTransaction(6, 1, "last"), createMarker(7, 1, COMMIT));
    logs.setHighWatermark(0, 8);
    assertThat(isDamagedAfterScrub()).isFalse();

    for (Path file : List.of(logs.getSegment(0, 0), logs.getSegment(0, 4), index)) {
      Files.delete(file);
    }
    follower.completeScrubPass();
    follower.readChanges();
    follower.completeScrubPass();
    follower.readChanges();

    assertThat(follower.getRecorder().getResetCount()).isOne();
  }

  private boolean isDamagedAfterScrub() throws IOException {
    List<Integer> shards = new ArrayList<>();
    follower.setUnavailableShardConsumer(shards::add);
    follower.readChanges();
    follower.completeScrubPass();
    shards.clear();
    follower.readChanges();
    return !shards.isEmpty();
  }
}
