package dev.catchup.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.catchup.core.digest.Digest;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.TableRequest;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AuditCodecTest {
  @Test
  void restoresDenseAndSparseFrontiers() {
    Random random = new Random(1);
    List<StoredRecord> overrides =
        List.of(
            new StoredRecord(new KeyId(1, 2), 3, 4), StoredRecord.createAbsent(new KeyId(5, 6)));
    for (int size = 0; size < 300; size++) {
      List<Long> frontier = random.longs(size, 0, 200).sorted().distinct().boxed().toList();
      Snapshot snapshot =
          new Snapshot(
              7,
              null,
              random.nextInt(-1, 200),
              frontier,
              overrides,
              new Digest(1, 2, 3),
              TableRequest.createEmpty(256),
              size == 0);

      assertThat(AuditCodec.decodeCopyMessage(AuditCodec.encodeCopyMessage(snapshot)))
          .isEqualTo(snapshot);
    }
  }

  @Test
  void restoresResultsAtAndAroundTheHead() {
    for (long watermark = 8; watermark <= 10; watermark++) {
      for (long verified = -2; verified <= 9; verified++) {
        AuditResult result =
            new AuditResult(
                new Round(2, 3),
                new Progress("h", 0, 9, 1, watermark, verified, Progress.Lag.NONE),
                GapSummary.EMPTY,
                null);

        ViewShardReport report =
            new ViewShardReport("view", ShardId.of(0), result, 0, "", null, 0, 0, null, null);

        assertThat(ReportCodec.decodeViewShardReport(ReportCodec.encodeViewShardReport(report)))
            .isEqualTo(report);
      }
    }
  }

  @Test
  void rejectsRunBeyondFrontierLimit() {
    CopyMessageProto message =
        CopyMessageProto.newBuilder()
            .setSnapshot(
                CopySnapshotProto.newBuilder().addFrontierRuns(1).addFrontierRuns(Long.MIN_VALUE))
            .build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> AuditCodec.decodeCopyMessage(message))
        .withMessageContaining("frontier exceeds");
  }
}
