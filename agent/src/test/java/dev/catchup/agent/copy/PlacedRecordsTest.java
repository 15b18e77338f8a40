package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacedRecordsTest {
  private static final KeyId KEY = new KeyId(1, 2);
  private static final KeyId ROW_ID = new KeyId(3, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsItsShardARecordThatWasRemovedBeforeItWasPlaced(
      boolean hasRowIds, @TempDir Path directory) {
    AuditedShard shard = TestShards.createShard(0);
    shard.setSourceAgents(List.of(AuditedShardTest.createAgent("source")));
    PlacedRecords records =
        new PlacedRecords(
            Map.of(0, shard),
            false,
            new OverwrittenVersions(new CheckpointDirectory(directory), "view", 1));
    TestShards.openRound(shard);
    shard.failRound(new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "no response"));
    if (hasRowIds) {
      records.putRow(0, ROW_ID, KEY, Positions.NONE, 7);
      records.deleteRow(0, ROW_ID);
    } else {
      records.putRecord(0, KEY, Positions.NONE, 7);
      records.deleteRecord(0, KEY);
    }

    records.moveRecord(KEY, List.of(0), false);

    assertThat(TestShards.openRound(shard).snapshot().overrides())
        .extracting(StoredRecord::fingerprint)
        .containsExactly(Fingerprints.computeRowTerm(7), Fingerprints.ABSENT);
  }
}
